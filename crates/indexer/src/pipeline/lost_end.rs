//! Lines that were indexed between `copytruncate`'s copy and its truncation are in no file, and their log is failed for
//! them. If the index has a copy of the log, they are indexed from that, and take the failed entry's place in the
//! rotated file's own commit.

use std::sync::Arc;

use bytes::Bytes;
use spoor_catalog::{FileEntry, FileFacts, FileOutcome, Ledger, PublishedFile, Stream};
use spoor_model::{CopyPolicy, FileId, FileRef, Source};
use spoor_records::preamble_of;
use spoor_store::Reader;

use super::admit::{Admitted, Item, trouble};
use super::held_blocks::HeldBlocks;
use super::index_copy::{IndexCopy, open};
use super::lineage::Kin;
use super::origin::Origin;
use crate::node::Node;
use crate::protocol::LeasedFile;
use crate::task::Outcome;

pub(super) struct LostEnd {
    /// That of the rotated file.
    pub position: usize,
    leased: LeasedFile,
    source: Arc<Source>,
    log: FileEntry,
    /// How much of the log's text the rotated file has.
    kept_bytes: u64,
    records: u64,
}

fn records(outcome: &FileOutcome) -> Option<u64> {
    if let FileOutcome::Indexed { records, .. } = outcome { Some(*records) } else { None }
}

impl LostEnd {
    pub fn of(rotated: &Admitted, published: &PublishedFile) -> Option<Self> {
        let log = rotated.kin.longer.as_ref().filter(|log| log.facts.copied)?;
        published.log.as_ref()?.taken.iter().find(|it| it.id == log.file.id && it.loses_end)?;
        Some(Self {
            position: rotated.position,
            leased: rotated.leased.clone(),
            source: rotated.item.source.clone(),
            log: log.clone(),
            kept_bytes: published.facts.stream.as_ref()?.mark.bytes,
            records: records(&log.outcome)?.checked_sub(records(&published.outcome)?)?,
        })
    }

    /// `None` if the log must be failed.
    pub async fn admit(self, node: &Node) -> Result<Option<Admitted>, Outcome> {
        let ledger = node.catalog.confirmed_ledger().await.map_err(trouble)?;
        let mut named = ledger.displaced(self.source.id, self.log.name()).await.map_err(trouble)?;
        named.extend(ledger.file(self.source.id, self.log.name()).await.map_err(trouble)?);
        let log = named.into_iter().find(|it| it.file.id == self.log.file.id);
        let Some((log, copy)) = log.zip(self.copy(node, &ledger).await?) else { return Ok(None) };
        let mut source = Source::clone(&self.source);
        source.settings.read.copy = CopyPolicy::Always;
        let (id, key) = (FileId(node.environment.random()), self.log.name().to_owned());
        let item = Item::alone(Arc::new(FileRef { id, key, ..self.log.file }), Arc::new(source));
        Ok(Some(Admitted {
            position: self.position,
            leased: self.leased,
            item: Arc::new(Item { historical: true, runs_rules: false, ..item }),
            origin: Origin::Copy(Arc::new(copy)),
            replaces: Some(log),
            moves_from: None,
            folder: None,
            kin: Kin { lost_records: Some(self.records), ..Kin::default() },
        }))
    }

    /// `None` unless the blocks have all of the log's text, and the end starts with a line.
    async fn copy(&self, node: &Node, ledger: &Ledger) -> Result<Option<IndexCopy>, Outcome> {
        let index = Reader::from(node.config.index.clone());
        let mut held = HeldBlocks::of(ledger, &index, vec![&self.log]).await.map_err(trouble)?;
        held.leave_out_asides();
        let mut all = held.take_whole(&self.log).unwrap_or_default();
        let Some(stream) = &self.log.facts.stream else { return Ok(None) };
        let (mut wanted, mut blocks) = (stream.mark.bytes.saturating_sub(self.kept_bytes), Vec::new());
        while let Some(block) = all.pop_if(|_| wanted > 0) {
            let skipped = u64::from(block.info.bytes).saturating_sub(wanted) as usize;
            wanted = wanted.saturating_sub(block.info.bytes.into());
            if skipped > 0 {
                let text = open(&index, &block, Bytes::new()).await.map_err(trouble)?;
                if text.is_none_or(|text| text.get(skipped - 1) != Some(&b'\n')) {
                    return Ok(None);
                }
            }
            blocks.insert(0, block);
            if wanted == 0 {
                let mut preamble = preamble_of(&blocks[0].info);
                preamble.extend((!preamble.is_empty()).then_some('\n'));
                return Ok(Some(IndexCopy { index, preamble, skipped, blocks, asides: Vec::new() }));
            }
        }
        Ok(None)
    }
}

/// Whether it stands for such an end, as a failure or with its lines.
pub(super) fn is_lost_end(entry: &FileEntry) -> bool {
    entry.is_listed() && entry.facts.stream.as_ref().is_some_and(|log| log.has_moved && log.local.is_none())
}

/// Whether it stands for the end that the text of `rotated` lacks.
pub(super) fn is_end_of(rotated: &FileEntry, entry: &FileEntry) -> bool {
    let Some((start, log)) = rotated.facts.stream.as_ref().zip(entry.facts.stream.as_ref()) else {
        return false;
    };
    is_lost_end(entry)
        && log.mark.bytes > start.mark.bytes
        && start.ends.zip(log.ends).is_some_and(|(start, log)| start.first == log.first)
}

/// Puts an end that has been read where its log's failure would be.
pub(super) fn in_place_of(log: &FileEntry, mut end: PublishedFile) -> PublishedFile {
    let FileOutcome::Indexed { time, .. } = end.outcome else { return end };
    let failed = log.with_end_lost();
    end.replaces = log.is_displaced().then_some(log.file.id);
    let stream = failed.facts.stream.clone().map(|stream| Stream { stated: time, ..stream });
    end.file.key = failed.file.key.clone();
    let facts = FileFacts { gone: true, generation: failed.facts.generation, stream, ..end.facts };
    PublishedFile { facts, log: Some(Default::default()), ..end }
}
