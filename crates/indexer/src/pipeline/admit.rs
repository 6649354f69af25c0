//! Checks leased files against the ledger before any is read.
//!
//! The order matters. A read that succeeds afterwards proves that its version is not older than the entry
//! which it will replace, and the commit is refused if that entry has changed.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, stream};
use object_store::ObjectStoreExt;
use spoor_alerts::MatchedLine;
use spoor_catalog::{FileEntry, FileOutcome, Ledger, Mark, Overlap};
use spoor_model::{
    CopyPolicy, FileId, FileRef, FileVersion, ReadSettings, Reading, Source, SourceId, TimeRange, Timestamp,
};
use spoor_records::{Numbering, ReadOptions};
use spoor_store::{ReadError, object_path, version_of};
use tokio::time::sleep;

use super::fetch::origin::Origin;
use super::identity::past::{Line, Past};
use super::identity::{Plan, Predecessor, Subject};
use super::local::file::explain;
use super::local::filled::{is_filled_further, may_be_mapped};
use super::local::folder::{Folder, Stat};
use crate::divisions::Takers;
use crate::exclusions::Exclusions;
use crate::failure::{Need, TROUBLES_UNTIL_FAILED, has_crashed, need, reading_of};
use crate::node::{Node, Place};
use crate::patience::Patience;
use crate::protocol::LeasedFile;
use crate::readable::can_be_read;
use crate::task::{Outcome, Reason};

const LOOKUPS_AT_ONCE: usize = 64;
/// A file server's clock may be in the wrong zone.
const CLOCK_ERROR_MAX: Duration = Duration::from_hours(26);

/// A file to read, as the pool's threads see it.
#[derive(Clone)]
pub(super) struct Item {
    pub file: Arc<FileRef>,
    pub source: Arc<Source>,
    pub reading: Reading,
    /// The sources that have the same lines, and take them to the rules that read both.
    pub also_in: Vec<String>,
    pub historical: bool,
    /// This version is indexed already.
    pub is_redone: bool,
    /// It is to be redone, but is excluded: a link, or on its way to another source, from which that would take it back.
    pub is_leaving: bool,
    /// Its writer may be in the middle of a record.
    pub is_open: bool,
    pub runs_rules: bool,
    /// The index keeps a copy of it, whatever its source is set to.
    pub needs_copy: bool,
    pub past: Arc<Past>,
    /// If it is the old version of a gap, the numbers of the records that later texts show, sorted.
    pub left_out: Arc<[u64]>,
    /// If it is read from its only copy, the fewest records and asides that may replace that.
    pub fewest_records: Option<u64>,
    /// If its text proves to be exactly this, it is the version that was indexed, and a copy may be read into fewer records.
    pub text_of_file: Option<Mark>,
    /// It is read from a copy to which an encoding has been applied, or that needs none.
    pub is_decoded: bool,
    /// If it is compressed and has a hole, where that begins.
    pub readable_bytes: Option<u64>,
    /// That copy is of Parquet.
    pub is_of_rows: bool,
    pub numbering: Numbering,
    pub rows_of_copy: Arc<[spoor_segment::Candidate]>,
    /// Why it is indexed as it was read before.
    pub kept: Option<spoor_catalog::Kept>,
}

impl Item {
    pub fn matched_line<'a>(
        &'a self,
        line: &Line<'a>,
        time: Timestamp,
        is_historical: bool,
    ) -> MatchedLine<'a> {
        let (past, is_dated) = (&*self.past, line.time.is_some());
        MatchedLine {
            origin: past.undated_origin.as_ref().filter(|_| !is_dated).or(past.origin.as_ref()),
            log: past.log.as_deref().filter(|_| is_dated && TimeRange::ALL.contains(time)),
            source: &self.source,
            file: &self.file,
            generation: past.generation,
            record: line.number,
            time,
            historical: self.historical || is_historical,
            raw: line.text,
        }
    }

    /// A new, finished file with no past.
    pub fn alone(file: Arc<FileRef>, source: Arc<Source>) -> Self {
        let (also_in, past) = Default::default();
        Self {
            file,
            source,
            reading: Reading { version: Reading::VERSION, ..Reading::default() },
            also_in,
            historical: false,
            is_redone: false,
            is_leaving: false,
            is_open: false,
            runs_rules: true,
            needs_copy: false,
            past,
            left_out: Arc::default(),
            fewest_records: None,
            text_of_file: None,
            is_decoded: false,
            readable_bytes: None,
            is_of_rows: false,
            numbering: Numbering::default(),
            rows_of_copy: Arc::default(),
            kept: None,
        }
    }

    /// Row by row, from its copy.
    pub fn is_read_as_indexed(&self) -> bool {
        self.kept.is_some() && !self.rows_of_copy.is_empty()
    }

    pub fn options(&self, options: ReadOptions) -> ReadOptions {
        ReadOptions { reading: self.reading.version, is_of_rows: self.is_of_rows, ..options }
    }

    pub fn settings(&self) -> ReadSettings {
        let read = &self.source.settings.read;
        ReadSettings {
            copy: if self.needs_copy { CopyPolicy::Always } else { read.copy },
            encoding: read.encoding.clone().filter(|_| !self.is_decoded),
            ..read.clone()
        }
    }
}

/// Whether the version to read is the oldest of its key that is owed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    Unknown,
    HasCome { was_deleted: bool },
}

pub(super) struct Admitted {
    /// In the lease.
    pub position: usize,
    pub leased: LeasedFile,
    pub item: Arc<Item>,
    pub origin: Origin,
    /// The ledger's entry for its key.
    pub replaces: Option<FileEntry>,
    pub exclusions: Arc<Exclusions>,
    pub folder: Option<Folder>,
    pub plan: Plan,
    pub turn: Turn,
    /// The unread versions of its key whose lines its verdict accounts for, as a rule since it starts with them.
    pub outgrown: Vec<FileVersion>,
    pub predecessor: Option<Predecessor>,
    /// This much of its text was there when its source was added.
    pub historical_bytes: u64,
    /// Once reading it has shown that the text which it continues was cut into other records, how those were cut.
    pub old_cuts: Option<Vec<u64>>,
    /// Likewise, the lines that only have the text of one that was recorded.
    pub unfounded: Vec<(spoor_alerts::Claim, u64)>,
}

impl Admitted {
    pub fn subject(&self, node: &Node) -> Subject<'_> {
        let Self { item, leased, .. } = self;
        let patience = node.config.writer_patience_for(&item.source);
        let is_as_leased = item.file.version.same_content(&leased.task.version);
        Subject {
            file: item.file.clone(),
            source: item.source.clone(),
            origin: self.origin.clone(),
            folder: self.folder.clone(),
            exclusions: &self.exclusions,
            own: self.replaces.as_ref(),
            predecessor: self.predecessor.as_ref(),
            is_redone: item.is_redone,
            is_old: item.historical,
            is_open: item.is_open,
            is_still: if self.folder.is_some() {
                !item.is_open
            } else {
                leased.known_for >= patience || self.is_skipped_version()
            },
            still_for: if is_as_leased { leased.known_for } else { Duration::ZERO },
            has_kin: node.sightings.contain(self.with_kin()),
        }
    }

    /// It has left its key.
    pub fn is_skipped_version(&self) -> bool {
        matches!(self.origin, Origin::Skipped(_))
    }

    /// The state of an object that was found to open like another.
    pub fn with_kin(&self) -> (SourceId, &str) {
        (self.item.file.source, &self.item.file.key)
    }

    /// It is to be indexed again, and another file has had its key since.
    pub fn is_displaced(&self) -> bool {
        self.replaces.as_ref().is_some_and(FileEntry::is_displaced)
    }

    pub fn input(&self) -> (Origin, Arc<FileRef>) {
        let mut file = self.item.file.clone();
        if let Origin::Copy(copy) = &self.origin {
            Arc::make_mut(&mut file).version.size = copy.bytes();
        }
        (self.origin.clone(), file)
    }
}

/// For each file, either what to read or its outcome.
pub(super) async fn admit(
    node: &Node,
    ledger: &Ledger,
    files: Vec<LeasedFile>,
) -> Vec<Result<Admitted, Outcome>> {
    let mut sources: HashMap<SourceId, Result<_, Outcome>> = HashMap::new();
    for id in files.iter().map(|leased| leased.task.source) {
        sources.entry(id).or_insert_with(|| {
            let source = ledger.snapshot().source(id).ok_or(Outcome::Stale)?.source.clone();
            let origin = Origin::of(node, Place::of(&source)).map_err(trouble)?;
            let exclusions = Arc::new(Exclusions::of(node, ledger.snapshot(), &source).map_err(trouble)?);
            let folder = match &origin {
                Origin::Directory(root) => Some(Folder::new(root.clone(), exclusions.clone())),
                _ => None,
            };
            Ok((source, origin, exclusions, folder))
        });
    }
    let (sources, overlaps) = (&sources, &ledger.snapshot().overlaps());
    let admit_one = |(position, leased): (usize, LeasedFile)| async move {
        let (task, (source, origin, exclusions, folder)) =
            (&leased.task, sources[&leased.task.source].clone()?);
        let replaces = ledger.file(task.source, &task.key).await.map_err(trouble)?;
        let id = FileId(node.environment.random());
        let key = replaces.as_ref().map_or(&*task.key, FileEntry::name).to_owned();
        let outers = || overlaps.iter().filter(|pair| pair.inner.source.id == source.id && pair.is_repeat());
        let mut item = Item {
            also_in: outers().map(|repeat| repeat.outer.source.name.clone()).collect(),
            reading: reading_of(ledger.snapshot(), &source),
            historical: task.reason == Reason::Historical,
            ..Item::alone(
                Arc::new(FileRef { id, source: task.source, key, version: task.version.clone() }),
                source.clone(),
            )
        };
        // A duplicate has no lines to index again, and may have new ones by now.
        let is_duplicate = replaces.as_ref().is_some_and(|entry| entry.facts.duplicate_of.is_some());
        match task.reason.redoes().filter(|_| !is_duplicate) {
            Some(id) => {
                check_redone(ledger, &mut item, task.reason, replaces.as_ref().filter(|it| it.file.id == id))?
            }
            // No listing would ever bring its entry up to date.
            None if task.reason.redoes().is_some() && exclusions.contain(&task.key) => item.is_leaving = true,
            // A longer retention brings back the version that was indexed before it was excluded, and no later one.
            None if exclusions.contain(&task.key) => {
                let has_expired =
                    |it: &FileEntry| it.outcome == FileOutcome::Expired && task.rechecks == Some(it.file.id);
                let entry = replaces.as_ref().filter(|it| has_expired(it)).ok_or(Outcome::Stale)?;
                Arc::make_mut(&mut item.file).version = entry.file.version.clone();
            }
            None => check_version(node, &leased, &mut item, replaces.as_ref(), folder.clone()).await?,
        }
        if exclusions.contain(&task.key) {
            item.text_of_file = replaces.as_ref().and_then(|it| Some(it.facts.stream.as_ref()?.mark));
        }
        if item.is_redone
            && exclusions.contain(&task.key)
            && replaces.as_ref().is_some_and(|it| !it.facts.gone)
        {
            item.is_leaving =
                Takers::of(node, ledger.snapshot(), &source).map_err(trouble)?.find(&task.key).is_some();
        }
        for pair in outers().filter(|_| task.reason == Reason::Fresh) {
            wait_for_outer(node, ledger, pair, &task.version, replaces.as_ref(), &mut item).await?;
        }
        let (file, earlier) = (Arc::make_mut(&mut item.file), replaces.as_ref().map(|it| &it.file));
        match earlier {
            Some(same) if item.is_redone => file.id = same.id.again(id.0),
            _ => file.rank_after(earlier),
        }
        let origin = match origin {
            Origin::Bucket(logs) if task.is_of_deleted_object() => Origin::Skipped(logs),
            other => other,
        };
        let (item, plan) = (Arc::new(item), Plan::default());
        // One that is tried again must not cost another node.
        let leased =
            LeasedFile { suspect: leased.suspect || replaces.as_ref().is_some_and(has_crashed), ..leased };
        Ok(Admitted {
            position,
            leased,
            item,
            origin,
            replaces,
            exclusions,
            folder,
            plan,
            turn: Turn::Unknown,
            outgrown: Vec::new(),
            predecessor: None,
            historical_bytes: 0,
            old_cuts: None,
            unfounded: Vec::new(),
        })
    };
    stream::iter(files.into_iter().enumerate()).map(admit_one).buffered(LOOKUPS_AT_ONCE).collect().await
}

/// Queries and rules that cover both sources of such a pair take the file from the outer one, so it must be saved there
/// first. `seen` is the version that was found, which a local log may have outgrown.
async fn wait_for_outer(
    node: &Node,
    ledger: &Ledger,
    pair: &Overlap<'_>,
    seen: &FileVersion,
    own: Option<&FileEntry>,
    item: &mut Item,
) -> Result<(), Outcome> {
    let file = item.file.clone();
    let (outer, key) = (pair.outer, pair.prefix() + &file.key);
    let is_as_new = |it: &FileVersion| {
        it.same_content(seen)
            || it.same_content(&file.version)
            || seen.etag.has_grown_to(&it.etag)
            || it.modified > seen.modified
    };
    let entry = ledger.file(outer.source.id, &key).await.map_err(trouble)?;
    // What lies beyond would meet no rule if the outer source were removed or made to exclude it now.
    let is_behind = |it: &&FileEntry| {
        matches!(it.outcome, FileOutcome::Indexed { .. })
            && it.file.version.etag.has_grown_to(&file.version.etag)
    };
    if let Some(saved) =
        entry.as_ref().filter(is_behind).map(|it| &it.file.version).filter(|it| is_as_new(it))
    {
        let own = own.map(|it| &it.file.version);
        if own.is_some_and(|own| own.same_content(saved) || saved.etag.has_grown_to(&own.etag)) {
            return Err(Outcome::Done);
        }
        (Arc::make_mut(&mut item.file).version, item.is_open) = (saved.clone(), true);
        return Ok(());
    }
    // The log has been rotated since it was found.
    let is_former_log = |it: &FileEntry| {
        let is_indexed = matches!(it.outcome, FileOutcome::Indexed { .. });
        let saved = &it.file.version;
        is_indexed
            && !seen.same_content(&file.version)
            && !saved.same_content(&file.version)
            && saved.modified < file.version.modified
    };
    if entry.is_some_and(|it| is_as_new(&it.file.version) && !is_former_log(&it))
        || Some(seen.modified) <= outer.once_retained_from.max(Some(outer.retained_from))
        || Exclusions::of(node, ledger.snapshot(), &outer.source).map_err(trouble)?.contain(&key)
    {
        return Ok(());
    }
    let logs = node.reader(Place::of(&pair.inner.source)).map_err(trouble)?;
    // If it has gone, the outer source will never have it, and reading it will say so.
    match can_be_read(&logs, &file.key, &file.version).await {
        Ok(true) => Err(Outcome::Unfinished),
        Err(error @ ReadError::Unavailable(_)) => Err(trouble(error)),
        _ => Ok(()),
    }
}

fn check_redone(
    ledger: &Ledger,
    item: &mut Item,
    reason: Reason,
    entry: Option<&FileEntry>,
) -> Result<(), Outcome> {
    let entry = entry
        .filter(|it| matches!(it.outcome, FileOutcome::Indexed { .. }) || it.is_gap())
        .ok_or(Outcome::Done)?;
    Arc::make_mut(&mut item.file).version = entry.file.version.clone();
    (item.is_redone, item.historical, item.is_open) = (true, true, entry.facts.unfinished);
    // A gap has missed every order to index again.
    item.runs_rules = !matches!(reason, Reason::Rebuild { .. })
        || entry.is_gap()
        || ledger.snapshot().source(item.source.id).is_some_and(|state| state.must_reindex(entry))
        || entry.facts.reading != item.reading;
    Ok(())
}

/// An old version of a local log or an append blob can still be read after it has grown, and that read would prove nothing. So the
/// version to read is the present one.
async fn check_version(
    node: &Node,
    leased: &LeasedFile,
    item: &mut Item,
    entry: Option<&FileEntry>,
    folder: Option<Folder>,
) -> Result<(), Outcome> {
    let is_duplicate = entry.is_some_and(|entry| entry.facts.duplicate_of.is_some());
    let is_rechecked = entry.is_some_and(|entry| leased.task.rechecks == Some(entry.file.id));
    let is_needed = |item: &Item| {
        is_duplicate || is_rechecked || need(entry, &item.file.version, item.reading) != Need::Nothing
    };
    if !is_needed(item) {
        return Err(Outcome::Done);
    }
    let is_held = |item: &Item| {
        !is_rechecked
            && entry.is_some_and(|it| it.facts.unfinished && it.file.version.same_content(&item.file.version))
    };
    if item.file.version.etag.is_of_append_blob() {
        look_at_append_blob(node, leased, item, entry).await?;
        return match (is_needed(item), item.is_open && is_held(item)) {
            (false, _) => Err(Outcome::Done),
            (true, true) => Err(Outcome::Unfinished),
            (true, false) => Ok(()),
        };
    }
    let Some(folder) = folder else { return Ok(()) };
    let (key, path) = (item.file.key.clone(), folder.root.join(&item.file.key));
    let now = match tokio::task::spawn_blocking(move || folder.stat(&key).map_err(explain))
        .await
        .map_err(trouble)?
    {
        Ok(now) => now,
        // Reading it will give the cause.
        Err(ReadError::Denied(_)) => return Ok(()),
        Err(ReadError::Missing) => return Err(Outcome::Stale),
        Err(error) => return Err(trouble(error)),
    };
    if !now.version.same_content(&item.file.version) {
        if is_held(item) {
            return Err(Outcome::Done);
        }
        // It may have been emptied and filled anew, and new lines must not be taken for historical ones.
        if item.historical {
            return Err(Outcome::Stale);
        }
        Arc::make_mut(&mut item.file).version = now.version.clone();
        if !is_needed(item) {
            return Err(Outcome::Done);
        }
    }
    let folder_time = || node.time_at(Place::of(&item.source)).from;
    // Its date does not show that a mapped log has gone on. A listing offers that as new work, with a wait of its own.
    if let Some(digest) = entry.and_then(|it| it.facts.digest).filter(|_| is_held(item))
        && may_be_mapped(&item.file.key, &now.version, folder_time())
        && tokio::task::spawn_blocking(move || is_filled_further(&path, digest)).await.map_err(trouble)?
    {
        return Err(Outcome::Done);
    }
    let has_waited = is_held(item) && entry.is_some_and(|it| it.seq <= leased.watched_after);
    item.is_open =
        !is_still(leased, &now, has_waited, folder_time, node.config.writer_patience_for(&item.source));
    if item.is_open && is_held(item) { Err(Outcome::Unfinished) } else { Ok(()) }
}

/// Gives the item the blob's present version, and says whether its writer may be in the middle of a record.
async fn look_at_append_blob(
    node: &Node,
    leased: &LeasedFile,
    item: &mut Item,
    entry: Option<&FileEntry>,
) -> Result<(), Outcome> {
    let (source, listed) = (item.source.clone(), &leased.task.version);
    let (place, patience) = (Place::of(&source), node.config.writer_patience_for(&source));
    // That spares a backfill one request for each blob.
    if item.historical && entry.is_none() && source.added_at.since(listed.written_by()) >= patience {
        return Ok(());
    }
    // What is read afterwards is then of the blob that the HEAD shows.
    sleep(listed.can_be_mistaken_until().since(node.time_at(place).from).min(Duration::from_secs(1))).await;
    let logs = node.reader(place).map_err(trouble)?;
    let path = object_path(&item.file.key);
    let head = |_| logs.store().head(&path).err_into();
    let fails_too =
        async || Patience::after(1).read(0..1, |range| logs.range(&path, range, None)).await.is_err();
    let now = match Patience::after(leased.troubles).read(0..0, head).await {
        Ok(meta) => version_of(&meta),
        // Reading it will give the cause.
        Err(ReadError::Denied(_)) => listed.clone(),
        Err(ReadError::Unavailable(_)) if leased.troubles >= TROUBLES_UNTIL_FAILED && fails_too().await => {
            listed.clone()
        }
        Err(ReadError::Missing) => return Err(Outcome::Stale),
        Err(error) => return Err(trouble(error)),
    };
    if now.same_content(listed) {
        item.is_open = leased.known_for.max(node.time_at(place).from.since(now.written_by())) < patience;
    } else if !listed.etag.has_grown_to(&now.etag) || (item.historical && entry.is_some()) {
        return Err(Outcome::Stale);
    } else {
        item.is_open = true;
        // What was added is not historical, and is offered by the next listing.
        if !item.historical {
            Arc::make_mut(&mut item.file).version = now;
        }
    }
    Ok(())
}

/// A file's date may come from any clock, so it must be seen to stand still. Only a backfill's old files are believed,
/// or each that lacks a last line end would be read twice. So, after a shorter watch, is one that `has_waited` under an
/// earlier leader, or leaders that come and go would hold its last line back for ever.
fn is_still(
    LeasedFile { task, known_for, .. }: &LeasedFile,
    file: &Stat,
    has_waited: bool,
    folder_time: impl Fn() -> Timestamp,
    patience: Duration,
) -> bool {
    let is_old =
        || task.reason != Reason::Fresh && folder_time().since(file.version.modified) > CLOCK_ERROR_MAX;
    let is_overdue =
        || has_waited && *known_for >= patience / 3 && folder_time().since(file.changed) >= patience;
    file.version.same_content(&task.version) && (*known_for >= patience || is_old() || is_overdue())
}

pub(super) fn trouble(cause: impl ToString) -> Outcome {
    Outcome::Trouble(cause.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::task::example;

    #[test]
    fn a_new_leader_does_not_begin_the_wait_for_a_last_line_anew() {
        let (task, changed) = (example(1, "log", 9, Reason::Fresh), Timestamp::from_seconds(1_000));
        let version = task.version.clone();
        let file = Stat { version, identity: 1, device: 1, links: 1, born: None, changed };
        let cases =
            [(true, 10, 30, true), (true, 9, 99, false), (true, 29, 29, false), (false, 29, 99, false)];
        for (has_waited, watched, age, expected) in cases {
            let (task, known_for) = (task.clone(), Duration::from_secs(watched));
            let leased = LeasedFile { task, suspect: false, troubles: 0, known_for, watched_after: 0 };
            let now = || changed.plus(Duration::from_secs(age));
            assert_eq!(is_still(&leased, &file, has_waited, now, Duration::from_secs(30)), expected);
        }
    }
}
