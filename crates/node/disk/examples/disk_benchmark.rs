//! Measures a disk under background transfers and open-loop foreground reads.
//!
//! `cargo run --release -p coravel-disk --example disk_benchmark -- DIRECTORY`

use clap::Parser;
use coravel_disk::{Disk, DiskFile};
use coravel_runtime::Buffer;
use coravel_types::WorkClass;
use futures::future::try_join_all;
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use std::io;
use std::path::PathBuf;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const FILE_SIZE: u64 = 256 << 20;
const READ_SIZE: u64 = 4_200_000;

#[derive(Clone, Parser)]
struct Arguments {
    directory: PathBuf,
    /// The size of each background transfer, a multiple of 4096.
    #[arg(long, default_value_t = 16 << 20)]
    transfer_size: u64,
    #[arg(long, default_value_t = 8)]
    concurrency: usize,
    /// Background transfers are synced writes instead of reads.
    #[arg(long)]
    write: bool,
    /// Submits the background transfers in the read class, which the scheduler does not restrict.
    #[arg(long)]
    unscheduled: bool,
    /// Foreground reads of one projection, with Poisson arrivals.
    #[arg(long, default_value_t = 0.0)]
    reads_per_second: f64,
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn create_contents(size: u64) -> bytes::Bytes {
    let mut buffer = Buffer::allocate_page_aligned(size as usize);
    buffer.fill(1);
    buffer.into_bytes()
}

/// Returns the number of bytes transferred.
async fn run_transfers(
    file: &DiskFile,
    arguments: &Arguments,
    deadline: Instant,
) -> io::Result<u64> {
    let class = if arguments.unscheduled {
        WorkClass::Read
    } else {
        WorkClass::Repair
    };
    let (size, mut total_size) = (arguments.transfer_size, 0);
    let contents = arguments.write.then(|| create_contents(size));
    while Instant::now() < deadline {
        let offset = rand::random_range(0..FILE_SIZE / size) * size;
        if let Some(contents) = &contents {
            file.write_blocks(class, offset, vec![contents.clone()])
                .await?;
            file.sync_data(class).await?;
        } else {
            file.read_range(class, offset..offset + size).await?;
        }
        total_size += size;
    }
    Ok(total_size)
}

/// Returns the sorted latencies, each counted from the read's scheduled time.
async fn run_reads(file: &DiskFile, rate: f64, deadline: Instant) -> io::Result<Vec<Duration>> {
    let sample_gap = || Duration::try_from_secs_f64(-rand::rng().random::<f64>().ln() / rate).ok();
    let start_times =
        std::iter::successors(Some(Instant::now()), |time| Some(*time + sample_gap()?));
    let reads =
        start_times
            .skip(1)
            .take_while(|time| *time < deadline)
            .map(|start_time| async move {
                sleep_until(start_time).await;
                let offset = rand::random_range(0..FILE_SIZE - READ_SIZE);
                file.read_range(WorkClass::Read, offset..offset + READ_SIZE)
                    .await?;
                io::Result::Ok(start_time.elapsed())
            });
    let mut latencies = try_join_all(reads).await?;
    latencies.sort();
    Ok(latencies)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> io::Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let disk = Disk::open(directory.path())?;
    let file = disk.create_file(WorkClass::Upload, "file").await?;
    let contents = vec![create_contents(4 << 20); (FILE_SIZE >> 22) as usize];
    file.write_blocks(WorkClass::Upload, 0, contents).await?;
    file.sync_data(WorkClass::Upload).await?;

    let (start_time, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
    let deadline = start_time + Duration::from_secs_f64(arguments.seconds);
    let transfers = (0..arguments.concurrency).map(|_| run_transfers(&file, &arguments, deadline));
    let (sizes, latencies) = tokio::try_join!(
        try_join_all(transfers),
        run_reads(&file, arguments.reads_per_second, deadline)
    )?;
    let background_size = sizes.iter().sum::<u64>() as f64;
    let total_size = background_size + (latencies.len() as u64 * READ_SIZE) as f64;
    print!(
        "background_mb_per_second={:.0} cpu_seconds_per_gb={:.3}",
        background_size / 1e6 / start_time.elapsed().as_secs_f64(),
        (get_cpu_seconds() - start_cpu_seconds) * 1e9 / total_size
    );
    for percentile in [50, 95, 99] {
        if let Some(latency) = latencies.get(latencies.len() * percentile / 100) {
            print!(" read_p{percentile}_ms={:.1}", latency.as_secs_f64() * 1e3);
        }
    }
    println!();
    Ok(())
}
