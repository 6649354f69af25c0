//! A source's ledger goes with it. A source around or within it may take its files over, and must know which lines
//! have met the rules.

use std::ops::Bound::Unbounded;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{
    Command, CommitError, FileEntry, FileFacts, FileOutcome, Ledger, Overlap, PublishedFile, Refusal, Stream,
    Succession,
};
use spoor_model::{FileRef, Reading, Seq, Source};

use crate::Error;
use crate::exclusions::divisions;
use crate::node::Node;
use crate::pipeline::{clues_of_removed, names_from_outside};

const FILES_PER_COMMIT: usize = 1_000;
const LOOKUPS_AT_ONCE: usize = 64;

/// Leaves those sources a memory of each file that was indexed after commit `after`. Gives the commit that it got to.
pub(crate) async fn leave(node: &Node, source: &Source, after: Seq) -> Result<Seq, Error> {
    let ledger = node.catalog.confirmed_ledger().await?;
    let shares = |pair: &Overlap| [pair.outer, pair.inner].iter().any(|state| state.source.id == source.id);
    // The inner source of an earlier release's pair leaves its alerts to the outer one, and may be behind it.
    let mut pairs = ledger.snapshot().overlaps();
    pairs.retain(|pair| pair.is_repeat() && pair.outer.source.id == source.id);
    for pair in divisions(node, ledger.snapshot()).into_iter().filter(shares).chain(pairs) {
        let mut groups = ledger.entries(source.id, (Unbounded, Unbounded)).try_chunks(FILES_PER_COMMIT);
        while let Some(mut entries) = groups.try_next().await.map_err(|failed| failed.1)? {
            entries.retain(|entry| {
                entry.is_listed() || entry.outcome == FileOutcome::Expired || is_verdict(entry)
            });
            entries.retain(|entry| entry.seq > after);
            commit(node, source, pair, entries).await?;
        }
    }
    Ok(ledger.snapshot().seq())
}

/// Of an object whose lines were erased or have moved. Its bucket may keep that version, which must not be taken for unread.
fn is_verdict(entry: &FileEntry) -> bool {
    entry.outcome == FileOutcome::Forgotten
        && entry.file.version.etag.inode().is_none()
        && !entry.is_displaced()
}

async fn commit(
    node: &Node,
    source: &Source,
    pair: Overlap<'_>,
    entries: Vec<FileEntry>,
) -> Result<(), Error> {
    loop {
        let ledger = node.catalog.confirmed_ledger().await?;
        let memories = stream::iter(entries.clone()).map(|entry| memory(node, &ledger, source, pair, entry));
        let memories: Vec<_> = memories.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let files = Vec::from_iter(memories.into_iter().flatten());
        if files.is_empty() {
            return Ok(());
        }
        match node.catalog.commit(Command::Publish { files, segments: Vec::new(), alerts: Vec::new() }).await
        {
            Ok(_) | Err(CommitError::Refused(Refusal::UnknownSource(_))) => return Ok(()),
            Err(CommitError::Refused(Refusal::FilesChanged(_))) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

/// `None` if the other source does not have the file's place, or has indexed as much of it itself.
async fn memory(
    node: &Node,
    ledger: &Ledger,
    source: &Source,
    pair: Overlap<'_>,
    entry: FileEntry,
) -> Result<Option<PublishedFile>, Error> {
    let Some((heir, mut key)) = pair.counterpart(source.id, &entry.file.key) else { return Ok(None) };
    let mut held = ledger.file(heir, &key).await?;
    if let Some(own) = held.as_ref().filter(|it| it.is_listed()) {
        if !own.file.version.etag.has_grown_to(&entry.file.version.etag) {
            return Ok(None);
        }
        key = FileEntry { file: FileRef { key, ..entry.file.clone() }, ..entry.clone() }.displaced_key();
        held = ledger.file(heir, &key).await?;
        if held.as_ref().is_some_and(FileEntry::is_listed) {
            return Ok(None);
        }
    }
    let stream = entry.facts.stream.clone().filter(|it| !it.is_rest);
    let is_news = match is_verdict(&entry) {
        true => held.as_ref().is_none_or(|it| it.file.version.modified <= entry.file.version.modified),
        false => stream.is_some(),
    };
    if !is_news {
        return Ok(None);
    }
    let file = FileRef {
        id: entry.file.id.again(node.environment.random()),
        source: heir,
        key,
        version: entry.file.version.clone(),
    };
    Ok(Some(PublishedFile {
        replaces: held.map(|it| it.file.id),
        outcome: FileOutcome::Forgotten,
        facts: FileFacts {
            // That of no settings, so rules that only read the other source judge the old lines, as history.
            reading: Reading { settings: 0, ..entry.facts.reading },
            stream: stream.map(|stream| Stream {
                alerted_as: names_from_outside(&source.name, &entry),
                origin: None,
                ..stream
            }),
            read_as_of: Some(ledger.snapshot().seq()),
            overwritten: entry.facts.overwritten,
            ..FileFacts::default()
        },
        alerts: Vec::new(),
        log: Some(Succession {
            alerts: entry.alerts,
            clues: clues_of_removed(&file),
            ..Succession::default()
        }),
        file,
    }))
}
