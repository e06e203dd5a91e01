//! The files that the demo stores.

use super::dicom::SyntheticScan;
use anyhow::{Context, Result, ensure};
use coravel_s3_client::S3Client;
use futures::{StreamExt, TryStreamExt, stream};
use std::fs;
use std::path::{Path, PathBuf};
use walkdir::WalkDir;

const SLICE_COUNT: u32 = 40;
const VOLUME_COUNT: u32 = 4;
/// Gives 60 MB.
const VOLUME_FRAME_COUNT: u32 = 120;
const REQUEST_CONCURRENCY: usize = 4;

#[derive(Clone)]
pub struct SampleFile {
    key: String,
    path: PathBuf,
    pub size: u64,
}

/// Writes the 60 MB volumes into `directory`, and single slices too if `includes_slices`.
pub fn generate_files(directory: &Path, includes_slices: bool) -> Result<Vec<SampleFile>> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    let slice_count = if includes_slices { SLICE_COUNT } else { 0 };
    let mut files = Vec::new();
    for (name, series_number, count, frame_count) in [
        ("slice", 1, slice_count, 1),
        ("volume", 2, VOLUME_COUNT, VOLUME_FRAME_COUNT),
    ] {
        for instance_number in 1..=count {
            let scan = SyntheticScan {
                series_number,
                instance_number,
                frame_count,
            };
            let file_name = format!("{name}-{instance_number:02}.dcm");
            let (path, content) = (directory.join(&file_name), scan.encode_file());
            let is_other_file = fs::read(&path).is_ok_and(|existing| existing != content);
            ensure!(!is_other_file, "{path:?} exists and was not overwritten");
            fs::write(&path, &content).with_context(|| format!("cannot write {path:?}"))?;
            let (key, size) = (format!("synthetic/{file_name}"), content.len() as u64);
            files.push(SampleFile { key, path, size });
        }
    }
    Ok(files)
}

/// Returns every regular file under `directory`.
pub fn find_files(directory: &Path) -> Result<Vec<SampleFile>> {
    let mut files = Vec::new();
    for entry in WalkDir::new(directory)
        .follow_links(true)
        .sort_by_file_name()
    {
        let entry = entry.with_context(|| format!("cannot read --dicom-dir {directory:?}"))?;
        if entry.file_type().is_file() {
            files.push(SampleFile {
                key: format!("files/{}/{}", files.len(), entry.file_name().display()),
                size: entry.metadata()?.len(),
                path: entry.into_path(),
            });
        }
    }
    ensure!(!files.is_empty(), "--dicom-dir {directory:?} has no files");
    Ok(files)
}

impl SampleFile {
    async fn read_content(&self) -> Result<Vec<u8>> {
        tokio::fs::read(&self.path)
            .await
            .with_context(|| format!("cannot read {:?}", self.path))
    }

    async fn upload_content(&self, client: &S3Client) -> Result<()> {
        let result = client
            .put_object(&self.key, self.read_content().await?)
            .await;
        result
            .map(drop)
            .with_context(|| format!("PUT {:?}", self.key))
    }

    /// Downloads the object and compares it with the file.
    pub async fn verify_content(&self, client: &S3Client) -> Result<()> {
        let actual = client
            .get_object(&self.key)
            .await
            .with_context(|| format!("GET {:?}", self.key))?;
        let is_equal = actual == self.read_content().await?;
        ensure!(is_equal, "GET {:?} differs from {:?}", self.key, self.path);
        Ok(())
    }
}

pub async fn upload_files(files: &[SampleFile], client: &S3Client) -> Result<()> {
    let uploads = stream::iter(files).map(|file| file.upload_content(client));
    uploads
        .buffer_unordered(REQUEST_CONCURRENCY)
        .try_collect()
        .await
}

pub async fn verify_files(files: &[SampleFile], client: &S3Client) -> Result<()> {
    let downloads = stream::iter(files).map(|file| file.verify_content(client));
    downloads
        .buffer_unordered(REQUEST_CONCURRENCY)
        .try_collect()
        .await
}
