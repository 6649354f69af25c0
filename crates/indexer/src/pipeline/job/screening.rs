//! Tries the files that have been in trouble before they get a thread, and finds those that are themselves at fault.
//! journal/faults-of-one-file.md

use std::ops::Range;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use spoor_store::{OldVersion, ReadError, Reader, object_path};

use crate::failure::{Failure, TROUBLES_UNTIL_FAILED};
use crate::node::{Node, Place};
use crate::patience::{Patience, SILENT};
use crate::pipeline::admit::Admitted;
use crate::pipeline::fetch::fetcher::{fetch_current, ranges_of};
use crate::witness::others_are_served;

const FILES_AT_ONCE: usize = 128;
/// Each range is held in memory.
const WHOLE_FILES_AT_ONCE: usize = 8;
const RANGES_AT_ONCE: usize = 2;
/// The first byte may be sound, so every so many tries all the others are read too.
const TRIES_PER_WHOLE_READ: u8 = 4;

pub(super) enum Finding {
    /// It fails while other files of its source are read.
    AtFault(Failure),
    /// So may they.
    Unavailable(ReadError),
}

pub(super) fn is_due(file: &Admitted) -> bool {
    // What has left its key is read from the index, or by a version's ID.
    let has_left =
        file.item.is_redone && file.replaces.as_ref().is_some_and(|it| it.facts.gone || it.is_displaced());
    file.leased.troubles > 0 && !has_left
}

/// `None` for a file that may be read as usual. `troubles` are the fewest that any file of the job has had.
pub(super) async fn screen(
    node: &Node,
    mut files: Vec<Admitted>,
    troubles: u8,
) -> Vec<(Admitted, Option<Finding>)> {
    files.sort_by_key(|it| it.item.source.id);
    let sources = files.chunk_by(|a, b| a.item.source.id == b.item.source.id);
    let findings = join_all(sources.map(|files| screen_source(node, files, troubles))).await;
    files.into_iter().zip(findings.into_iter().flatten()).collect()
}

async fn screen_source(node: &Node, files: &[Admitted], troubles: u8) -> Vec<Option<Finding>> {
    let source = &files[0].item.source;
    let Ok(logs) = node.reader(Place::of(source)) else { return files.iter().map(|_| None).collect() };
    let has_kept_failing = |file: &Admitted| file.leased.troubles >= TROUBLES_UNTIL_FAILED;
    let suspect = files.iter().find(|it| has_kept_failing(it)).map(|it| &*it.item.file.key);
    let is_store_up = async || match suspect {
        Some(key) => others_are_served(node, &logs, source.id, key).await,
        None => false,
    };
    // Both before and after, or the start or the end of an outage would pass for a file's fault.
    let was_store_up = is_store_up().await;
    let failures = try_all(&logs, files, &Patience::after(troubles), was_store_up).await;
    let is_blame_theirs = was_store_up && failures.iter().any(Option::is_some) && is_store_up().await;
    let judge = |(file, failure): (&Admitted, Option<Failed>)| {
        let Failed { range, error, was_tried } = failure?;
        let was_hasty = error.to_string().ends_with(SILENT) && troubles < TROUBLES_UNTIL_FAILED;
        Some(match is_blame_theirs && has_kept_failing(file) && was_tried && !was_hasty {
            true => Finding::AtFault(Failure::of_bytes(range, &error)),
            false => Finding::Unavailable(error),
        })
    };
    files.iter().zip(failures).map(judge).collect()
}

struct Failed {
    range: Range<u64>,
    error: ReadError,
    was_tried: bool,
}

async fn try_all(
    logs: &Reader,
    files: &[Admitted],
    patience: &Patience,
    is_store_up: bool,
) -> Vec<Option<Failed>> {
    let first_bytes = Vec::from_iter(files.iter().map(|file| try_range(logs, file, 0..1, patience)));
    let failures: Vec<_> = stream::iter(first_bytes).buffered(FILES_AT_ONCE).collect().await;
    let try_the_rest = async |(file, first_byte): (&Admitted, Result<(), Failed>)| {
        let is_due = is_store_up && file.leased.troubles % TRIES_PER_WHOLE_READ == TROUBLES_UNTIL_FAILED;
        let ranges = stream::iter(ranges_of(file.item.file.version.size));
        let rest = ranges.map(|it| try_range(logs, file, it, patience)).buffered(RANGES_AT_ONCE);
        let failure = if first_byte.is_ok() && is_due { rest.try_collect().await } else { first_byte }.err();
        // Whatever the store says of the file itself, as that it is denied, is left for the usual read to find.
        failure.filter(|it| matches!(it.error, ReadError::Unavailable(_)))
    };
    let rests = Vec::from_iter(files.iter().zip(failures).map(try_the_rest));
    stream::iter(rests).buffered(WHOLE_FILES_AT_ONCE).collect().await
}

async fn try_range(
    logs: &Reader,
    file: &Admitted,
    range: Range<u64>,
    patience: &Patience,
) -> Result<(), Failed> {
    let (path, version) = (object_path(&file.item.file.key), &file.item.file.version);
    let old = &OldVersion::of(logs, path, version).filter(|_| file.is_skipped_version());
    let read = |range: Range<u64>| async move {
        // As its job would ask, which is not for a byte if the file is empty.
        let range = range.start..range.end.min(version.size);
        match old {
            Some(_) if range.is_empty() => Ok(()),
            Some(old) => old.range(range).await.map(drop),
            None => fetch_current(logs.clone(), file.item.file.clone(), range).await.map(drop),
        }
    };
    let was_tried = !patience.has_run_out();
    patience.read(range.clone(), read).await.map_err(|error| Failed { range, error, was_tried })
}
