//! `coravel demo`: the main job from start to finish on a temporary cluster.

mod dicom;
mod samples;

use crate::commands::dev::build_cluster_options;
use crate::server::run_until_interrupted;
use crate::terminal::{format_bytes, print_line};
use anyhow::{Result, bail};
use clap::Args;
use coravel_devcluster::DevCluster;
use coravel_s3_client::S3Client;
use samples::SampleFile;
use std::env;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

const LOST_OPERATOR: &str = "op5";
const NEW_OPERATOR: &str = "op5-new";
const STOPPED_OPERATORS: [&str; 2] = ["op0", "op1"];
const STEP_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Args)]
pub struct DemoArguments {
    /// Store the files under this directory in place of the synthetic slices
    #[arg(long, value_name = "DIR")]
    dicom_dir: Option<PathBuf>,
    /// Write the synthetic DICOM files to this directory and keep them
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
}

impl DemoArguments {
    pub async fn run_command(self) -> Result<()> {
        run_until_interrupted(self.run_steps()).await?;
        Ok(print_line(
            "\nDemo passed. The temporary cluster has been removed.",
        )?)
    }

    async fn run_steps(self) -> Result<()> {
        let own_files = self.dicom_dir.as_deref().map(samples::find_files);
        let mut files = own_files.transpose()?.unwrap_or_default();

        print_line("1. Start 5 catalog replicas, 6 operators and a hospital's S3 gateway")?;
        let options = build_cluster_options()?;
        let mut cluster = DevCluster::start_temporary(&env::temp_dir(), &options).await?;
        let client = cluster.create_s3_clients("scans")?.remove(0);
        let directory = cluster.get_directory();
        print_line(format_args!(
            "   12 processes with mutual TLS, in {}",
            directory.display()
        ))?;

        print_line("2. Upload DICOM files over S3, four of them 60 MB volumes")?;
        let output_directory = self.output_dir.unwrap_or(directory.join("samples"));
        files.extend(samples::generate_files(
            &output_directory,
            files.is_empty(),
        )?);
        client.create_bucket().await?;
        samples::upload_files(&files, &client).await?;
        cluster.wait_for_redundancy(STEP_TIMEOUT).await?;
        let total_size = format_bytes(files.iter().map(|file| file.size).sum());
        let file_count = files.len();
        print_line(format_args!(
            "   {file_count} files, {total_size}: encrypted, one projection per operator"
        ))?;

        rebuild_under_reads(&mut cluster, &files, &client).await?;
        stop_two_operators(&cluster, &client).await?;

        print_line(format_args!(
            "6. Read every file from the remaining four, {NEW_OPERATOR} among them"
        ))?;
        samples::verify_files(&files, &client).await?;
        Ok(print_line(format_args!(
            "   all {file_count} files are identical, byte for byte"
        ))?)
    }
}

async fn rebuild_under_reads(
    cluster: &mut DevCluster,
    files: &[SampleFile],
    client: &S3Client,
) -> Result<()> {
    print_line(format_args!(
        "3. Destroy operator {LOST_OPERATOR} while a client keeps reading"
    ))?;
    let stop = CancellationToken::new();
    let reading = read_until_stopped(files.to_vec(), client.clone(), stop.clone());
    let reader = AbortOnDropHandle::new(tokio::spawn(reading));
    cluster.add_operator(NEW_OPERATOR, None).await?;
    cluster.wipe_processes(&cluster.list_node_names(LOST_OPERATOR)?)?;
    print_line("   its process is killed and its disk is erased")?;

    print_line(format_args!(
        "4. Sign its slot over to {NEW_OPERATOR} and rebuild privately"
    ))?;
    let start = Instant::now();
    cluster
        .get_administrator()
        .replace_operator(LOST_OPERATOR, NEW_OPERATOR)
        .await?;
    let status = cluster.wait_for_redundancy(STEP_TIMEOUT).await?;
    print_line(format_args!(
        "   {} projections restored in {:.2} s through masked helper chains; no node decoded a file",
        status.segment_count,
        start.elapsed().as_secs_f64(),
    ))?;
    stop.cancel();
    let read_count = reader.await??;
    Ok(print_line(format_args!(
        "   {read_count} reads meanwhile, all correct"
    ))?)
}

/// Returns the number of reads.
async fn read_until_stopped(
    files: Vec<SampleFile>,
    client: S3Client,
    stop: CancellationToken,
) -> Result<usize> {
    let mut read_count = 0;
    // The large files come last, and are read first.
    for file in files.iter().rev().cycle() {
        file.verify_content(&client).await?;
        read_count += 1;
        if stop.is_cancelled() {
            break;
        }
    }
    Ok(read_count)
}

async fn stop_two_operators(cluster: &DevCluster, client: &S3Client) -> Result<()> {
    let names = STOPPED_OPERATORS.join(" and ");
    print_line(format_args!("5. Stop two other operators, {names}"))?;
    for operator in STOPPED_OPERATORS {
        cluster.kill_processes(&cluster.list_node_names(operator)?)?;
    }
    match client.put_object("refused", "content").await {
        Err(error) if error.get_status() == Some(503) => Ok(print_line(
            "   writes are refused with 503, because they need five operators",
        )?),
        result => bail!("expected HTTP 503 for a write to four operators, got {result:?}"),
    }
}
