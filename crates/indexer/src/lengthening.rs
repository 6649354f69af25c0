//! Moves a source's retention bound back once its retention is longer, so that files which land later are
//! searchable as far back as it says. Files that had expired stay so.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{
    Amend, Command, CommitError, FileEntry, FileOutcome, Ledger, PublishedFile, Refusal, Segment, SourceState,
};
use spoor_model::{FileId, FileRef, Seq, SourceId};
use spoor_segment::SegmentReader;
use spoor_store::{Reader, store_time};

use crate::Error;
use crate::node::Node;
use crate::readable::is_damage;

const LOOKUPS_AT_ONCE: usize = 64;

/// To be called before the files are published, so that no bound hides lines of theirs that are within the retention.
/// Those of a source whose bound had to move are then refused, and read anew.
pub(crate) async fn make_room_for(node: &Node, files: &[PublishedFile]) -> Result<(), Error> {
    let (snapshot, mut below, mut guessed) = (node.catalog.latest(), BTreeSet::new(), BTreeSet::new());
    for PublishedFile { file, outcome, facts, .. } in files {
        if let (FileOutcome::Indexed { time, .. }, Some(state)) = (outcome, snapshot.source(file.source)) {
            below.extend((time.from < state.retained_from).then_some(file.source));
            guessed.extend((facts.guessed_times > 0 && state.may_hide_guesses(*time)).then_some(file.source));
        }
    }
    for state in below.into_iter().filter_map(|source| snapshot.source(source)) {
        // A clock that is behind makes every bound look too late, so the store's must agree.
        if Command::overdue_lengthening(state, node.environment.now()).is_some() {
            let now = store_time(&node.config.index).await.map_err(Error::unavailable)?;
            if let Some(command) = Command::overdue_lengthening(state, now.max(node.environment.now())) {
                node.catalog.commit(command).await?;
            }
        }
    }
    for source in guessed {
        node.catalog.commit(Command::AllowForGuesses { source }).await?;
        finish(node, source).await?;
    }
    Ok(())
}

/// Does nothing unless the source's retention has been lengthened.
pub(crate) async fn finish(node: &Node, source: SourceId) -> Result<(), Error> {
    loop {
        let ledger = node.catalog.ledger();
        let Some(state) = ledger.snapshot().source(source) else { return Ok(()) };
        let Some(since) = state.lengthening.map(|it| it.since) else { return Ok(()) };
        let (mut expired, mut files) = (Vec::new(), Vec::new());
        let may_hold_some =
            |it: &&Segment| it.meta.sources.contains(&source) && it.meta.time.from < state.retained_from;
        for segment in ledger.snapshot().segments().filter(may_hold_some) {
            let (ids, entries): (Vec<_>, Vec<_>) =
                expired_in(node, &ledger, state, since, segment).await?.into_iter().unzip();
            files.extend(entries.into_iter().flatten().map(|entry| entry.amend(Amend::Expire)));
            expired.extend((!ids.is_empty()).then_some((segment.meta.id, ids)));
        }
        // A large file lies in several segments.
        files.sort_by(|a, b| a.key.cmp(&b.key));
        files.dedup_by_key(|file| file.id);
        let commands = vec![Command::Amend { source, files }, Command::Lengthen { source, since, expired }];
        match node.catalog.commit(Command::Together(commands)).await {
            Ok(_) => return Ok(()),
            Err(CommitError::Refused(Refusal::SegmentGone(_) | Refusal::SourceChanged(_))) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

/// With the entries of those that no listing has taken out of the ledger yet.
async fn expired_in(
    node: &Node,
    ledger: &Ledger,
    state: &SourceState,
    since: Seq,
    segment: &Segment,
) -> Result<Vec<(FileId, Option<FileEntry>)>, Error> {
    let reader = SegmentReader::new(Reader::from(node.config.index.clone()), &segment.meta);
    let mut files = match async { reader?.files().await }.await {
        // Its floor hides what had expired, also from a rebuild.
        Err(error) if segment.damaged.is_some() || is_damage(&error) => Vec::new(),
        files => files.map_err(Error::unavailable)?,
    };
    let hidden: HashSet<_> = segment.hidden.iter().collect();
    files.retain(|file| file.source == state.source.id && !hidden.contains(&file.id));
    let judge = |file: Arc<FileRef>| async move {
        let entry = ledger.entry_of(&file).await?.filter(FileEntry::is_listed);
        let is_kept = |entry: &FileEntry| entry.seq > since || entry.time().to > state.retained_from;
        Ok((!entry.as_ref().is_some_and(is_kept)).then_some((file.id, entry)))
    };
    let judged = stream::iter(files).map(judge).buffered(LOOKUPS_AT_ONCE);
    judged.try_filter_map(|file| std::future::ready(Ok(file))).try_collect().await
}
