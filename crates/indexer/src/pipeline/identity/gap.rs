//! Makes up for a comparison that could not be made when an object was overwritten, since its old version was denied.
//!
//! The texts that followed it show all their lines, so the old version may show only the others. journal/object-versions.md
//! says why the gap names them by their logs.

use std::collections::BTreeSet;
use std::future::ready;
use std::ops::Bound::Unbounded;

use futures::TryStreamExt;
use spoor_catalog::{CatalogError, FileEntry};
use spoor_model::{BlockInfo, FIRST_ASIDE, Overwrites, TimeRange};
use spoor_store::ReadError;

use super::evidence::{Pair, Relation};
use super::lines::{Equality, Line, Survey, Surveyor, ZONES_APART};
use super::saved;
use super::subject::{Context, Subject, unavailable};
use crate::node::Place;
use crate::readable::old_version_of;

/// Which of a gap's lines its successors show.
pub enum Taken {
    All,
    /// Their numbers, sorted.
    Lines(Vec<u64>),
    /// The old version or a successor cannot be read.
    Unknown,
}

fn succeeds(entry: &FileEntry, gap: &FileEntry) -> bool {
    let is_named = entry
        .facts
        .stream
        .as_ref()
        .is_some_and(|it| gap.facts.successors.iter().any(|(log, _)| *log == it.log));
    is_named && entry.seq > gap.seq && (entry.records() > 0 || entry.is_gap())
}

/// They may have moved to any key, so it reads the ledgers of the gaps' sources whole.
pub async fn successors_of(
    context: &Context<'_>,
    gaps: &[&FileEntry],
) -> Result<Vec<FileEntry>, CatalogError> {
    let mut sources = BTreeSet::from_iter(gaps.iter().map(|gap| gap.file.source));
    for gap in gaps {
        let counterparts =
            context.divisions.iter().filter_map(|it| it.counterpart(gap.file.source, gap.name()));
        sources.extend(counterparts.map(|(source, _)| source));
    }
    let mut found = Vec::new();
    for source in sources {
        let entries = context.ledger.files(source, (Unbounded, Unbounded));
        let wanted = entries.try_filter(|entry| ready(gaps.iter().any(|gap| succeeds(entry, gap))));
        found.extend(wanted.try_collect::<Vec<_>>().await?);
    }
    Ok(found)
}

/// The subject is the gap's old version.
pub async fn taken_from(
    context: &Context<'_>,
    subject: &Subject<'_>,
    gap: &FileEntry,
    successors: &[FileEntry],
) -> Result<Taken, ReadError> {
    let (settings, overwrites) = (subject.source.settings.read.clone(), subject.source.settings.overwrites);
    let (equality, stated) = (Equality::under(overwrites), gap.stated());
    let reach = match overwrites == Overwrites::Keep && !stated.is_empty() {
        true => TimeRange { from: stated.from.minus(ZONES_APART), to: stated.to.plus(ZONES_APART) },
        false => TimeRange::ALL,
    };
    let (mut shown, mut is_same_key) = (Vec::new(), false);
    for entry in successors.iter().filter(|it| succeeds(it, gap) && it.time().overlaps(reach)) {
        let Some(lines) = lines_of(context, entry, equality, reach).await? else { return Ok(Taken::Unknown) };
        shown.extend(lines);
        is_same_key |= entry.name() == gap.name();
    }
    let file = subject.file.clone();
    let surveyor = Surveyor {
        file: file.clone(),
        settings,
        reading: crate::failure::reading_of(context.ledger.snapshot(), &subject.source).version,
        equality,
        is_open: false,
        from: 0,
        only_times: false,
    };
    let read = context.tools.read((subject.origin.clone(), file), |stored| surveyor.read(stored));
    let Some(old) = read.await?.transpose()?.filter(|it| it.records > 0) else { return Ok(Taken::Unknown) };
    let shared = Survey::of(shown).share(&old.lines, false);
    // Only a text that was near enough to be in doubt became a successor.
    let relation = Relation { is_same_key, is_namesake: true, is_same_folder: true, ..Relation::default() };
    let pair = Pair {
        relation,
        is_same_log: None,
        is_local: false,
        is_old: false,
        may_be_archive: false,
        is_packed_form: false,
        is_put_back: false,
        overwrites,
    };
    Ok(match pair.is_shown_by_line(&shared, stated) {
        false => Taken::Lines(Vec::new()),
        true if shared.records() == old.records => Taken::All,
        true => Taken::Lines(shared.given.iter().map(|line| line.number).collect()),
    })
}

async fn lines_of(
    context: &Context<'_>,
    entry: &FileEntry,
    equality: Equality,
    reach: TimeRange,
) -> Result<Option<Vec<Line>>, ReadError> {
    let mut version = None;
    if !entry.facts.copied {
        let Some(state) = context.ledger.snapshot().source(entry.file.source) else { return Ok(None) };
        let logs = context.node.reader(Place::of(&state.source)).map_err(unavailable)?;
        version = old_version_of(&logs, entry.name(), entry).await?;
        if version.is_none() {
            return Ok(None);
        }
    }
    let is_wanted = |row: &BlockInfo| row.first_record >= FIRST_ASIDE || row.time.overlaps(reach);
    let saved = saved::in_rows(context, entry, version.as_ref(), equality, Vec::new(), is_wanted).await?;
    Ok(saved.map(|it| it.lines))
}
