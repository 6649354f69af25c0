//! How the files at a URL would be read, without adding them.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::Serialize;
use spoor_model::{FileId, FileRef, ReadSettings, SourceId, SourceSettings};
use spoor_records::PreviewRecord;
use tokio::time::Instant;

use crate::Error;
use crate::discovery::{ListedFile, Lister};
use crate::node::{Node, Place};
use crate::pipeline::{Fetcher, FileInput, Origin};
use crate::scheduler::SystemScheduler;

const FILES: usize = 5;
const RECORDS_PER_FILE: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct FilePreview {
    pub file: String,
    pub size: u64,
    /// Outermost first, such as gzip and UTF-16.
    pub encodings: Vec<String>,
    pub records: Vec<PreviewRecord>,
    pub warning: Option<String>,
    pub error: Option<String>,
}

pub(crate) async fn preview(
    node: &Node,
    url: &str,
    settings: &SourceSettings,
) -> Result<Vec<FilePreview>, Error> {
    let place = Place { url, access: &settings.access };
    let lister = Lister::new(node, place, settings).map_err(Error::Invalid)?;
    let page =
        lister.page("", None, Instant::now()).await.map_err(|cause| Error::cannot_list(url, &cause))?;
    let origin = Origin::of(node, place).map_err(Error::invalid)?;
    let files = varied(page.files).into_iter().map(|ListedFile { key, version, .. }| {
        Arc::new(FileRef { id: FileId(0), source: SourceId(0), key, version })
    });
    let files: Vec<_> = files.collect();
    let inputs = Fetcher::new(1, Arc::new(SystemScheduler))
        .start(files.iter().map(|file| (origin.clone(), file.clone())));
    let settings = settings.read.clone();
    let read =
        move || files.into_iter().zip(inputs).map(|(file, input)| read(input, file, &settings)).collect();
    tokio::task::spawn_blocking(read).await.map_err(Error::unavailable)
}

/// Prefers files whose keys differ in more than their digits, as those are the likeliest to differ inside.
fn varied(mut files: Vec<ListedFile>) -> Vec<ListedFile> {
    files.retain(|file| file.obstacle.is_none());
    let (mut folders, mut shapes) = (BTreeSet::new(), BTreeSet::new());
    files.sort_by_cached_key(|file| {
        let shape = file.key.replace(|c: char| c.is_ascii_digit(), "");
        let folder = shape.rsplit_once('/').map(|(folder, _)| folder.to_owned());
        (file.version.size == 0 || !folders.insert(folder), !shapes.insert(shape))
    });
    files.truncate(FILES);
    files
}

fn read(input: FileInput, file: Arc<FileRef>, settings: &ReadSettings) -> FilePreview {
    let named = FilePreview { file: file.key.clone(), size: file.version.size, ..FilePreview::default() };
    match spoor_records::preview(input, file, settings, RECORDS_PER_FILE) {
        Ok(read) => {
            FilePreview { encodings: read.encodings, records: read.records, warning: read.warning, ..named }
        }
        Err(error) => FilePreview { error: Some(error.to_string()), ..named },
    }
}
