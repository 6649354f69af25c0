//! Makes up for a comparison that could not be made when an object was overwritten, since its old version was denied.
//!
//! The texts that followed it show all their lines, so the old version may show only the others. journal/object-versions.md
//! says why the gap names them by their logs. The same goes for a rest whose segment is lost.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::future::ready;
use std::ops::Bound::Unbounded;
use std::sync::Arc;

use futures::TryStreamExt;
use spoor_catalog::{CatalogError, FileEntry};
use spoor_model::{BlockInfo, FIRST_ASIDE, FileRef, Overwrites, TimeRange};
use spoor_store::{ReadError, Reader};

use super::evidence::{Pair, Relation};
use super::lines::{Equality, Line, Survey, Surveyor, ZONES_APART};
use super::saved;
use super::subject::{Context, Subject, unavailable};
use crate::node::Place;
use crate::pipeline::fetch::origin::Origin;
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
    let overwrites = subject.source.settings.overwrites;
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
    let old = survey(context, subject, subject.origin.clone(), subject.file.clone()).await?;
    let Some(old) = old.filter(|it| it.records > 0) else { return Ok(Taken::Unknown) };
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

/// The subject is the version that a rest was left of. Gives the sorted numbers of its lines that the later versions of its key
/// have, or that have expired, if exactly as many are left as the rest had.
pub async fn not_in_rest(
    context: &Context<'_>,
    subject: &Subject<'_>,
    (rest, logs): (&FileEntry, &Reader),
) -> Result<Option<Vec<u64>>, ReadError> {
    let (ledger, source, key) = (context.ledger, rest.file.source, rest.name());
    let Some(mut old) = survey(context, subject, subject.origin.clone(), subject.file.clone()).await? else {
        return Ok(None);
    };
    let mut later = ledger.displaced(source, key).await.map_err(unavailable)?;
    later.extend(ledger.file(source, key).await.map_err(unavailable)?);
    later.retain(|it| it.facts.generation > rest.facts.generation);
    later.sort_by_key(|it| Reverse(it.facts.generation));
    let is_elsewhere =
        |line: &&Line| !line.is_aside() && line.time().is_some_and(|it| !rest.time().contains(it));
    let elsewhere = Vec::from_iter(old.lines.iter().filter(is_elsewhere).copied());
    old.take(&old.share(&elsewhere, false));
    while old.free_records() > rest.records()
        && let Some(next) = later.pop()
    {
        let Some(kept) = old_version_of(logs, key, &next).await? else { continue };
        let file = FileRef { key: key.into(), ..next.file };
        let text = survey(context, subject, Origin::OldVersion(kept.into()), file.into()).await?;
        old.take(&old.share(&text.unwrap_or_default().lines, true));
    }
    Ok((old.free_records() == rest.records()).then(|| old.taken()))
}

async fn survey(
    context: &Context<'_>,
    Subject { source, .. }: &Subject<'_>,
    origin: Origin,
    file: Arc<FileRef>,
) -> Result<Option<Survey>, ReadError> {
    let surveyor = Surveyor {
        file: file.clone(),
        settings: source.settings.read.clone(),
        reading: crate::failure::reading_of(context.ledger.snapshot(), source).version,
        equality: Equality::under(source.settings.overwrites),
        is_open: false,
        from: 0,
        only_times: false,
    };
    context.tools.read((origin, file), |stored| surveyor.read(stored)).await?.transpose()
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
