//! Replaces a list, adds to it, or lets its old entries go. Only the difference is written, in one commit.

mod difference;
mod draft;
mod plausible;
mod reserves;

use std::io::{BufRead, Seek};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt, stream};
use spoor_model::Level;
use spoor_query::{FeedEntry, Indicator};
use tokio::time::{Instant, sleep};

pub use self::difference::Changes;
use self::difference::Difference;
use self::draft::{Brings, Draft};
use self::reserves::{Leaving, promote};
use crate::blobs::{Blobs, compute_in_parallel, give_back_memory};
use crate::entry::{EntryId, Second};
use crate::error::{ListsError, Result};
use crate::feed::{FeedOptions, Header, Piece, Reader, Version, Versions};
use crate::limits::Limits;
use crate::list::{List, Settings};
use crate::part::{Marks, Roles};

/// A store may be wrong for a while about what it holds.
const PATIENCE: Duration = Duration::from_secs(45);
const PARTS_READ_AT_ONCE: usize = 4;
/// Settings are in every snapshot.
const MOST_NAMES: usize = 100;
const MOST_NAME_BYTES: usize = 200;
const MANY_ENTRIES: u64 = 50_000;

/// Settings that are None stay as they are.
#[derive(Clone, Debug, Default)]
pub struct Update {
    pub name: String,
    /// Entries that the feed lacks stay.
    pub append: bool,
    /// Goes ahead though the file looks like a failed download.
    pub is_confirmed: bool,
    pub columns: Option<Vec<String>>,
    pub is_table: Option<bool>,
    pub watch: Option<bool>,
    pub retro: Option<Option<Duration>>,
    pub expires: Option<Option<Duration>>,
    pub level: Option<Level>,
    pub tags: Option<Vec<String>>,
    pub sources: Option<Vec<String>>,
    pub dedup: Option<Option<Duration>>,
    pub dedup_by: Option<Vec<String>>,
    pub max_scan_bytes: Option<u64>,
}

impl Update {
    fn applied_to(&self, old: &Settings) -> Result<Settings> {
        let settings = Settings {
            watch: self.watch.unwrap_or(old.watch),
            retro: self.retro.unwrap_or(old.retro),
            expires: self.expires.unwrap_or(old.expires),
            level: self.level.unwrap_or(old.level),
            tags: self.tags.as_ref().unwrap_or(&old.tags).clone(),
            sources: self.sources.as_ref().unwrap_or(&old.sources).clone(),
            dedup: self.dedup.unwrap_or(old.dedup),
            dedup_by: self.dedup_by.as_ref().unwrap_or(&old.dedup_by).clone(),
            max_scan_bytes: self.max_scan_bytes.or(old.max_scan_bytes),
            columns: self.columns.as_ref().unwrap_or(&old.columns).clone(),
            is_table: self.is_table.unwrap_or(old.is_table),
        };
        if !settings.watch && self.retro.flatten().is_some() {
            return Err(ListsError::Invalid("only a watched list is hunted back; give `--watch` too".into()));
        }
        if settings.dedup.is_none() && self.dedup_by.as_ref().is_some_and(|it| !it.is_empty()) {
            return Err(ListsError::Invalid("`--dedup-by` goes with `--dedup`".into()));
        }
        let names = [&settings.tags, &settings.sources, &settings.dedup_by, &settings.columns];
        if names.iter().any(|it| it.len() > MOST_NAMES || it.iter().any(|name| name.len() > MOST_NAME_BYTES))
        {
            return Err(ListsError::TooLarge(format!(
                "a list may have {MOST_NAMES} each of tags, sources, fields and columns, of {MOST_NAME_BYTES} bytes"
            )));
        }
        Ok(settings)
    }
}

/// One attempt. It gives the file back if it must be made again.
pub(crate) async fn apply<R: BufRead + Seek + Send + 'static>(
    blobs: &Blobs,
    limits: Limits,
    update: &Update,
    file: R,
    damaged_since: &mut Option<Instant>,
) -> Result<ControlFlow<(List, Changes), R>> {
    let snapshot = blobs.catalog.confirmed().await?;
    let _pin = blobs.catalog.pin(&snapshot);
    let old = List::find(&snapshot, &update.name)?.unwrap_or_default();
    let (settings, updated_at) = (update.applied_to(&old.settings)?, blobs.date().await?);
    let (now, watches_anew) = (Second::of(updated_at), watches_more(&settings, &old.settings));
    let replaced = if update.append { old.replaced } else { now };
    let header = match (update.is_table, settings.is_table) {
        // A list of one column that has had no header does not lose its first entry to the next file's name.
        (Some(true), _) if !old.settings.is_table || !old.likeness.key_columns.is_empty() => Header::Said,
        (_, true) => Header::SaidOfAnEarlierFile,
        (_, false) => Header::NotSaid,
    };
    let options = FeedOptions { columns: settings.columns.clone(), header, now: updated_at };
    let only_adds = update.append && old.version.is_some();
    let list = List { name: update.name.clone(), settings, updated_at, replaced, ..old };
    let mut draft = Draft::new(blobs, limits, list);

    let mut reader =
        compute_in_parallel(move || Reader::open(file, options, limits.whole_text_bytes)).await?;
    let restated = match update.append {
        true => Some(
            restated(blobs, &draft.list, &mut reader.versions)
                .await
                .map_err(|it| it.in_list(&update.name))?,
        ),
        false => None,
    };
    let (mut pieces, mut reader) = compute_in_parallel(move || Ok((reader.read_more()?, reader))).await?;
    check_columns(&reader, pieces.as_deref(), update)?;
    // A few more entries need not be compared with millions.
    let only = (update.append && reader.is_at_end()).then(|| ids_in(pieces.as_deref().unwrap_or_default()));
    let mut difference = match known(blobs, &draft.list, restated, only, now).await {
        Err(ListsError::Damaged(_))
            if damaged_since.get_or_insert_with(Instant::now).elapsed() < PATIENCE =>
        {
            sleep(PATIENCE / 15).await;
            return Ok(ControlFlow::Continue(reader.into_file()));
        }
        // The feed has every entry, and hunting them again repeats no alert.
        Err(ListsError::Damaged(_)) if !update.append => {
            draft.list.parts.clear();
            Difference::new(now, false, 0)
        }
        known => known.map_err(|error| error.in_list(&update.name))?,
    };
    difference.has_objects = reader.has_objects;
    while let Some(batch) = pieces {
        (pieces, reader, difference) = compute_in_parallel(move || {
            let (more, ()) = rayon::join(|| reader.read_more(), || difference.add_pieces(batch));
            Ok((more?, reader, difference))
        })
        .await?;
        // A row may be an indicator and a key apart.
        limits.check_entries(difference.listed() / 2)?;
        draft.add(std::mem::take(&mut difference.entries)).await?;
    }
    check_not_empty(&difference, only_adds)?;
    let leaving = difference.finish();
    let stops_short =
        !reader.is_one_document && draft.list.last_entry.0.is_some_and(|it| difference.stops_before(it));
    let Difference { mut likeness, last_entry, mut removed, mut changes, .. } = { difference };
    changes.removed -= promote(blobs, &mut draft, leaving, &mut removed).await?;
    changes.read_as = reader.format();
    changes.warnings.splice(..0, reader.warnings(draft.list.settings.watch));
    if only_adds {
        draft.list.likeness.kinds.append(&mut likeness.kinds);
    } else {
        likeness.ends_with_a_line = reader.ends_with_a_line();
        let doubt = plausible::doubt(&draft.list, &likeness, changes.removed, stops_short);
        doubt.filter(|_| !update.is_confirmed).map_or(Ok(()), |it| Err(ListsError::Doubtful(it)))?;
        (draft.list.likeness, draft.list.last_entry.0) = (likeness, last_entry);
    }
    let file = reader.into_file();
    draft.finish(removed).await?;
    if draft.list.entries() + changes.added + changes.changed > MANY_ENTRIES {
        give_back_memory().await;
    }
    let brings = match changes.added {
        _ if watches_anew => Brings::AllEntries(now),
        0 => Brings::Nothing,
        _ => Brings::NewEntries,
    };
    Ok(draft
        .commit(brings)
        .await?
        .map_or(ControlFlow::Continue(file), |list| ControlFlow::Break((list, changes))))
}

/// Whether every entry is new to some lines.
fn watches_more(new: &Settings, old: &Settings) -> bool {
    new.watch && (!old.watch || new.retro > old.retro || has_more_sources(new, old))
}

fn has_more_sources(new: &Settings, old: &Settings) -> bool {
    !old.sources.is_empty()
        && (new.sources.is_empty() || new.sources.iter().any(|it| !old.sources.contains(it)))
}

/// Those that their entries may get.
fn ids_in(pieces: &[Piece]) -> HashSet<EntryId> {
    let beside =
        |entry: &FeedEntry, is_key| EntryId::of(&FeedEntry { is_indicator: false, is_key, ..entry.clone() });
    let entries = pieces.iter().flat_map(|piece| &piece.entries);
    entries.flat_map(|entry| [EntryId::of(entry), beside(entry, true), beside(entry, false)]).collect()
}

fn check_columns<R: BufRead + Seek>(
    reader: &Reader<R>,
    first: Option<&[Piece]>,
    update: &Update,
) -> Result<()> {
    match first.and_then(|pieces| reader.missing_column(pieces)) {
        // Plain lines can be appended to a list whose own files have columns.
        Some(_) if update.append && update.columns.is_none() && reader.is_lines() => Ok(()),
        Some(missing) if update.columns.is_none() => Err(ListsError::Invalid(format!(
            "{missing}. That column was chosen when the list was last added; give --column or --all-columns"
        ))),
        Some(missing) => Err(ListsError::Invalid(missing)),
        None => Ok(()),
    }
}

/// For each part, the entries of the objects that an appended file has in the same version or a later one. Where the list
/// has the later version, the file's says nothing.
async fn restated(blobs: &Blobs, list: &List, versions: &mut Versions) -> Result<Vec<Marks>> {
    let (mut restated, mut later) = (vec![Marks::default(); list.parts.len()], Vec::new());
    let of_the_file = Arc::new(std::mem::take(versions));
    for (part, marks) in list.parts.iter().zip(&mut restated).filter(|_| !of_the_file.is_empty()) {
        let known = of_the_file.clone();
        let is_known =
            move |it: &FeedEntry| Version::of(&it.row).is_some_and(|it| known.compare(&it).is_some());
        for (number, entry) in part.find(blobs, is_known, usize::MAX).await? {
            match Version::of(&entry.listed.row)
                .filter(|it| of_the_file.compare(it).is_some_and(|it| it.is_lt()))
            {
                Some(stored) => later.push(stored),
                None => marks.add(number),
            }
        }
    }
    *versions = Arc::unwrap_or_clone(of_the_file);
    versions.extend(later);
    Ok(restated)
}

/// A download that failed must not empty a list that is watched.
fn check_not_empty(difference: &Difference, only_adds: bool) -> Result<()> {
    match difference.changes.rejected.first() {
        _ if only_adds || difference.listed() + difference.changes.withdrawn > 0 => Ok(()),
        Some(first) => {
            Err(ListsError::Invalid(spoor_query::ListError::AllRejected(first.clone()).to_string()))
        }
        None => Err(ListsError::Invalid("the file holds no entries; give one a line, or a table".into())),
    }
}

/// With nothing `restated`, the file replaces the whole list.
async fn known(
    blobs: &Blobs,
    list: &List,
    restated: Option<Vec<Marks>>,
    only: Option<HashSet<EntryId>>,
    now: Second,
) -> Result<Difference> {
    let expected = if only.is_some() { 0 } else { (list.entries() + list.reserves()) as usize };
    let (mut difference, appends) = (Difference::new(now, restated.is_some(), expected), restated.is_some());
    let reads = Vec::from_iter(list.parts.iter().enumerate().map(|(at, part)| async move {
        if !appends {
            part.check(blobs).await?;
        }
        part.read_digests(blobs).await.map(|digests| (at, digests))
    }));
    let mut parts = stream::iter(reads).buffered(PARTS_READ_AT_ONCE);
    while let Some((at, (mut live, removed))) = parts.try_next().await? {
        let is_replaced = |number| restated.as_ref().is_none_or(|it| it[at].has(number));
        live.retain(|(number, digest)| {
            is_replaced(*number) || only.as_ref().is_none_or(|ids| ids.contains(&digest.id))
        });
        difference.add_part(list.parts[at].roles, live, removed, is_replaced);
    }
    compute_in_parallel(move || {
        difference.sort();
        Ok(difference)
    })
    .await
}

/// Entries leave by a commit and not by each node's clock, so that all nodes agree on which lines they met.
///
/// False if it must be tried again.
pub(crate) async fn expire(blobs: &Blobs, limits: Limits, name: &str) -> Result<bool> {
    let (now, snapshot) = (blobs.now().await?, blobs.catalog.confirmed().await?);
    let (_pin, list) = (blobs.catalog.pin(&snapshot), List::find(&snapshot, name)?.unwrap_or_default());
    let has_expired = |written, until| list.expiry_of(written, until).is_some_and(|time| time <= now);
    if !list.parts.iter().any(|part| has_expired(part.oldest, part.first_end)) {
        return Ok(true);
    }
    let (mut draft, mut removed, mut leaving) =
        (Draft::new(blobs, limits, list.clone()), Vec::new(), Leaving::default());
    for part in &mut draft.list.parts {
        if !has_expired(part.oldest, part.first_end) {
            removed.push(part.read_removed(blobs).await?);
            continue;
        }
        let (mut live, mut marks) = part.read_digests(blobs).await?;
        for (number, digest) in
            live.extract_if(.., |(_, digest)| has_expired(digest.written, digest.valid_until))
        {
            marks.add(number);
            leaving
                .extend((part.roles.indicator && list.reserves() > 0).then_some((digest.id, digest.added)));
        }
        part.oldest = live.iter().map(|(_, digest)| digest.written).min().unwrap_or_default();
        part.first_end = live.iter().filter_map(|(_, digest)| digest.valid_until).min();
        removed.push(marks);
    }
    promote(blobs, &mut draft, leaving, &mut removed).await?;
    draft.finish(removed).await?;
    Ok(draft.commit(Brings::Departures).await?.is_some())
}

/// Takes out each entry that is this indicator or has this text, and gives their number. None if it must be tried again.
pub(crate) async fn remove(
    blobs: &Blobs,
    limits: Limits,
    name: &str,
    text: &str,
) -> Result<Option<(List, u64)>> {
    let target = Indicator::parse(text).ok().map(|it| it.target);
    let snapshot = blobs.catalog.confirmed().await?;
    let (_pin, list) = (blobs.catalog.pin(&snapshot), List::named(&snapshot, name)?);
    let (mut removed, mut count) = (Vec::new(), 0);
    for part in &list.parts {
        let (text, target, mut marks) = (text.to_owned(), target.clone(), part.read_removed(blobs).await?);
        let is_it = move |entry: &FeedEntry| entry.text == text || Some(&entry.target) == target.as_ref();
        for (number, _) in part.find(blobs, is_it, usize::MAX).await? {
            marks.add(number);
            count += u64::from(part.roles != Roles::RESERVE);
        }
        removed.push(marks);
    }
    if count == 0 {
        return Err(ListsError::NoEntry(name.to_owned()));
    }
    let mut draft = Draft::new(blobs, limits, list);
    draft.finish(removed).await?;
    Ok(draft.commit(Brings::Departures).await?.map(|list| (list, count)))
}
