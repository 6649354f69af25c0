//! Replaces a list, adds to it, or lets its old entries go. Only the difference is written, in one commit.

mod difference;
mod draft;
mod pieces;
mod plausible;

use std::io::{BufRead, Seek};
use std::time::Duration;

use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt, stream};
use spoor_model::Level;
use spoor_query::{Feed, FeedEntry, FeedOptions, Indicator};
use spoor_store::store_time;
use tokio::time::{Instant, sleep};

pub use self::difference::Changes;
use self::difference::Difference;
use self::draft::{Brings, Draft};
use self::pieces::Pieces;
use crate::blobs::{Blobs, compute, compute_in_parallel, give_back_memory};
use crate::entry::{EntryId, Second};
use crate::error::{ListsError, Result};
use crate::limits::Limits;
use crate::list::{List, Settings};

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

pub(crate) async fn apply<R: BufRead + Seek + Send + 'static>(
    blobs: &Blobs,
    limits: Limits,
    update: &Update,
    mut text: R,
) -> Result<(List, Changes)> {
    let mut damaged_since = None;
    loop {
        text.rewind().map_err(ListsError::unavailable)?;
        let snapshot = blobs.catalog.confirmed().await?;
        let _pin = blobs.catalog.pin(&snapshot);
        let old = List::find(&snapshot, &update.name)?.unwrap_or_default();
        let (settings, updated_at) = (update.applied_to(&old.settings)?, blobs.environment.now());
        let (now, watches_anew) = (
            Second::of(updated_at),
            settings.watch
                && (!old.settings.watch
                    || settings.retro > old.settings.retro
                    || has_more_sources(&settings, &old.settings)),
        );
        let replaced = if update.append { old.replaced } else { now };
        let (columns, is_table) = (settings.columns.clone(), settings.is_table);
        let options = FeedOptions { columns, is_table, takes_keys: None, now: updated_at };
        let list = List { name: update.name.clone(), settings, updated_at, replaced, ..old };
        let mut draft = Draft::new(blobs, limits, list);

        let mut pieces = Pieces::new(text, options, limits.whole_text_bytes);
        let (mut feeds, mut pieces) = compute(move || Ok((pieces.read_more()?, pieces))).await?;
        check_columns(&feeds[0], update)?;
        // A few more entries need not be compared with millions.
        let only = (update.append && pieces.is_at_end()?).then(|| ids_in(&feeds));
        let mut difference = match known(blobs, &draft.list, update, only, now).await {
            Err(ListsError::Damaged(_))
                if damaged_since.get_or_insert_with(Instant::now).elapsed() < PATIENCE =>
            {
                sleep(PATIENCE / 15).await;
                text = pieces.into_text();
                continue;
            }
            // The feed has every entry, and hunting them again repeats no alert.
            Err(ListsError::Damaged(_)) if !update.append => {
                draft.list.parts.clear();
                Difference::new(now, false, 0)
            }
            known => known.map_err(|error| error.in_list(&update.name))?,
        };
        while !feeds.is_empty() {
            (feeds, pieces, difference) = compute_in_parallel(move || {
                let add = || feeds.into_iter().for_each(|feed| difference.add_feed(feed));
                let (more, ()) = rayon::join(|| pieces.read_more(), add);
                Ok((more?, pieces, difference))
            })
            .await?;
            // A row may be an indicator and a key apart.
            limits.check_entries(difference.listed() / 2)?;
            draft.add(std::mem::take(&mut difference.entries)).await?;
        }
        check_not_empty(&difference, update.append && draft.list.version.is_some())?;
        difference.remove_withdrawn();
        let mut likeness = std::mem::take(&mut difference.likeness);
        if update.append && draft.list.version.is_some() {
            draft.list.likeness.kinds.append(&mut likeness.kinds);
        } else {
            likeness.ends_with_a_line = pieces.ends_with_a_line;
            let doubt = plausible::doubt(&draft.list, &likeness, difference.remove_unlisted());
            doubt.filter(|_| !update.is_confirmed).map_or(Ok(()), |it| Err(ListsError::Doubtful(it)))?;
            draft.list.likeness = likeness;
        }
        let (removed, changes) =
            (std::mem::take(&mut difference.removed), std::mem::take(&mut difference.changes));
        drop(difference);
        draft.finish(removed).await?;
        if draft.list.entries() + changes.added + changes.changed > MANY_ENTRIES {
            give_back_memory().await;
        }
        let brings = match changes.added {
            _ if watches_anew => Brings::AllEntries(now),
            0 => Brings::Nothing,
            _ => Brings::NewEntries,
        };
        if let Some(list) = draft.commit(brings).await? {
            return Ok((list, changes));
        }
        text = pieces.into_text();
    }
}

fn has_more_sources(new: &Settings, old: &Settings) -> bool {
    !old.sources.is_empty()
        && (new.sources.is_empty() || new.sources.iter().any(|it| !old.sources.contains(it)))
}

fn ids_in(feeds: &[Feed]) -> HashSet<EntryId> {
    let entries = feeds.iter().flat_map(|feed| feed.entries.iter().chain(&feed.withdrawn));
    let as_key = |entry: &FeedEntry| EntryId::of(&FeedEntry { is_indicator: false, ..entry.clone() });
    entries.flat_map(|entry| [EntryId::of(entry), as_key(entry)]).collect()
}

/// Plain lines can be appended to a list whose own files have columns.
fn check_columns(first: &Feed, update: &Update) -> Result<()> {
    let is_plain = || first.header.is_none() && first.entries.iter().any(|it| !it.row.starts_with('{'));
    match &first.missing_column {
        Some(_) if update.append && update.columns.is_none() && is_plain() => Ok(()),
        Some(missing) if update.columns.is_none() => Err(ListsError::Invalid(format!(
            "{missing}. That column was chosen when the list was last added; give --column or --all-columns"
        ))),
        Some(missing) => Err(ListsError::Invalid(missing.to_string())),
        None => Ok(()),
    }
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

async fn known(
    blobs: &Blobs,
    list: &List,
    update: &Update,
    only: Option<HashSet<EntryId>>,
    now: Second,
) -> Result<Difference> {
    let expected = if only.is_some() { 0 } else { list.entries() as usize };
    let mut difference = Difference::new(now, update.append, expected);
    let reads = Vec::from_iter(list.parts.iter().map(|part| async {
        if !update.append {
            part.check(blobs).await?;
        }
        part.read_digests(blobs).await
    }));
    let mut parts = stream::iter(reads).buffered(PARTS_READ_AT_ONCE);
    while let Some((mut live, removed)) = parts.try_next().await? {
        live.retain(|(_, digest)| only.as_ref().is_none_or(|ids| ids.contains(&digest.id)));
        difference.add_part(live, removed);
    }
    compute_in_parallel(move || {
        difference.sort();
        Ok(difference)
    })
    .await
}

/// Entries leave by a commit and not by each node's clock, so that all nodes agree on which lines they met.
pub(crate) async fn expire(blobs: &Blobs, limits: Limits, list: List) -> Result<()> {
    // One machine that is set to next year must not empty the list.
    let now =
        blobs.environment.now().min(store_time(blobs.reader.store()).await.map_err(ListsError::unavailable)?);
    let has_expired = |written, until| list.expiry_of(written, until).is_some_and(|time| time <= now);
    if !list.parts.iter().any(|part| has_expired(part.oldest, part.first_end)) {
        return Ok(());
    }
    let (mut draft, mut removed) = (Draft::new(blobs, limits, list.clone()), Vec::new());
    for part in &mut draft.list.parts {
        if !has_expired(part.oldest, part.first_end) {
            removed.push(part.read_removed(blobs).await?);
            continue;
        }
        let (mut live, mut marks) = part.read_digests(blobs).await?;
        live.extract_if(.., |(_, digest)| has_expired(digest.written, digest.valid_until))
            .for_each(|(number, _)| marks.add(number));
        part.oldest = live.iter().map(|(_, digest)| digest.written).min().unwrap_or_default();
        part.first_end = live.iter().filter_map(|(_, digest)| digest.valid_until).min();
        removed.push(marks);
    }
    draft.finish(removed).await?;
    draft.commit(Brings::Departures).await.map(drop)
}

/// Takes out each entry that is this indicator or has this text, and gives their number.
pub(crate) async fn remove(blobs: &Blobs, limits: Limits, name: &str, text: &str) -> Result<(List, u64)> {
    let target = Indicator::parse(text).ok().map(|it| it.target);
    loop {
        let snapshot = blobs.catalog.confirmed().await?;
        let (_pin, list) = (blobs.catalog.pin(&snapshot), List::named(&snapshot, name)?);
        let (mut removed, mut count) = (Vec::new(), 0);
        for part in &list.parts {
            let (text, target, mut marks) =
                (text.to_owned(), target.clone(), part.read_removed(blobs).await?);
            let is_it = move |entry: &FeedEntry| entry.text == text || Some(&entry.target) == target.as_ref();
            for (number, _) in part.find(blobs, is_it, usize::MAX).await? {
                marks.add(number);
                count += 1;
            }
            removed.push(marks);
        }
        if count == 0 {
            return Err(ListsError::NoEntry(name.to_owned()));
        }
        let mut draft = Draft::new(blobs, limits, list);
        draft.finish(removed).await?;
        if let Some(list) = draft.commit(Brings::Departures).await? {
            return Ok((list, count));
        }
    }
}
