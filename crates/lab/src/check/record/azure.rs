//! The sources that are in Azure, and the logs there that grow by appends.

use bytes::Bytes;
use object_store::ObjectStoreExt;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::producers::LogFile;
use super::{Session, until_done};
use crate::check::history::Event;
use crate::check::logs::{Content, EXPIRING, GROWING, PARQUET, SOURCES};
use crate::check::pause;
use crate::harness::Azurite;

/// Of the longest lines, this many fit into the 4 MiB that one append can have.
const RECORDS_PER_APPEND: usize = 3_000;

impl Session {
    /// One steady source stays in S3, so that hunts cover both clouds. So does the one whose bounds are worked out
    /// from the clock of S3.
    pub(super) fn azure_of(&self, source: &str) -> Option<&Azurite> {
        self.azure.as_deref().filter(|_| SOURCES[1..].contains(&source) && source != EXPIRING)
    }

    /// Brings an append blob up to `bytes`, and records each version on the way.
    pub(super) async fn append(
        &self,
        azure: &Azurite,
        LogFile { source, name, content }: &LogFile,
        bytes: Bytes,
        random: &mut SmallRng,
    ) {
        let (key, all) = (format!("{source}/{name}"), content.records as usize);
        let blob = &format!("logs/{key}");
        let note = |start, records| {
            let (source, file, content) = (source.to_string(), name.clone(), Content { records, ..*content });
            self.recorder.record(start, Event::Uploaded { source, file, content, in_parts: false });
        };
        let (logs, path, bytes) = (self.logs_of(source), &key.as_str().into(), &bytes);
        let size_now = || async {
            match logs.head(path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(0),
                other => other.map(|blob| blob.size as usize),
            }
        };
        // An append that got no reply may have landed, or may yet.
        let append_through = |end: usize| {
            until_done(move || async move {
                let size = size_now().await?;
                if size < end {
                    let position = [("x-ms-blob-condition-appendpos", &*size.to_string())];
                    azure.put(&format!("{blob}?comp=appendblock"), &position, bytes.slice(size..end)).await?;
                }
                anyhow::Ok(())
            })
        };
        let size = until_done(size_now).await;
        if size == 0 {
            let start = self.recorder.now();
            until_done(|| azure.create_append_blob(blob)).await;
            note(start, 0);
        } else if size == bytes.len() {
            // The same bytes get another ETag.
            let metadata = format!("{blob}?comp=metadata");
            until_done(|| azure.put(&metadata, &[], Bytes::new())).await;
        } else if random.random() {
            // The writer pauses inside a line, which must not be shown meanwhile.
            append_through(size + random.random_range(1..50)).await;
            pause(random.random_range(0.0..3.0), &self.load_ended).await;
        }
        let line_ends = Vec::from_iter((1..=bytes.len()).filter(|&end| bytes[end - 1] == b'\n'));
        let record_ends = &line_ends[line_ends.len() - all..];
        for records in (RECORDS_PER_APPEND..all).step_by(RECORDS_PER_APPEND).chain([all]) {
            let (start, end) = (self.recorder.now(), record_ends[records - 1]);
            if end > size {
                append_through(end).await;
                note(start, records as u32);
            }
        }
    }
}

impl LogFile {
    /// The bytes of a compressed log do not start with those of its earlier versions.
    pub(super) fn can_be_appended_to(&self) -> bool {
        self.source == GROWING && ![".gz", ".zst", PARQUET].iter().any(|ending| self.name.ends_with(ending))
    }
}
