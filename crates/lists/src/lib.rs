//! Stores lists of indicators, and finds their entries in the blocks that are indexed.
//!
//! A list is a register that names *parts*, each with some of its entries. An `update` writes the difference to the
//! last version. Queries and rules take a list's `members`, indexing takes a `watcher` of all watched lists, and a hunt
//! takes the entries that are new since its `progress`. What alerts is for `spoor-alerts` and `spoor-indexer` to say.

mod blobs;
mod entry;
mod error;
mod feed;
mod filter;
mod in_rules;
mod large_table;
mod limits;
mod list;
mod members;
mod old_lines;
mod part;
mod prefetch;
mod progress;
mod turns;
mod update;
mod watcher;

use std::collections::BTreeSet;
use std::io::{BufRead, Seek, SeekFrom};
use std::ops::ControlFlow;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use spoor_catalog::{Catalog, Command, CommitError, Refusal, RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::Environment;
use spoor_query::{FeedEntry, ListUse, Members, UnreadChunk};
use spoor_store::Store;
use tokio::sync::{Mutex, Semaphore};

use crate::blobs::Blobs;
pub use crate::entry::{Added, Entry, EntryId, Rank, Second};
pub use crate::error::ListsError;
use crate::error::Result;
pub use crate::feed::{FeedOptions, Format, Header, is_guarded_in_csv, read_entries};
pub use crate::in_rules::{ListsInRules, Usage};
pub use crate::large_table::read_chunks;
pub use crate::limits::Limits;
pub use crate::list::{Likeness, List, Settings, blob_is_corrupt, next_version, version_in};
use crate::members::MemberCache;
pub use crate::old_lines::{Found, Hunt, HuntError, OldLine, OldLines, Sightings};
use crate::part::Part;
pub use crate::progress::{Progress, Resumes, SummedUp, Unfinished};
use crate::turns::Turns;
pub use crate::update::{Changes, Update};
pub use crate::watcher::{WatchBuffers, Watched, WatchedList, Watcher};

const SMALL_UPDATES_AT_ONCE: usize = 2;

/// One node's view of the lists. Clones share their caches.
#[derive(Clone)]
pub struct Lists {
    blobs: Blobs,
    limits: Limits,
    shared: Arc<Shared>,
}

struct Shared {
    /// Held while loading, so that one read serves all.
    watcher: Mutex<Arc<Watcher>>,
    /// Why the last try to load it failed.
    trouble: parking_lot::Mutex<Option<ListsError>>,
    members: MemberCache,
    turns: Turns,
    /// They bound the memory of updates, and keep a few entries from waiting behind millions.
    small_updates: Semaphore,
    large_updates: Semaphore,
}

impl Lists {
    pub fn new(catalog: Catalog, store: Store, environment: Environment) -> Self {
        let shared = Arc::new(Shared {
            watcher: Mutex::default(),
            trouble: parking_lot::Mutex::default(),
            members: MemberCache::default(),
            turns: Turns::new(catalog.clone()),
            small_updates: Semaphore::new(SMALL_UPDATES_AT_ONCE),
            large_updates: Semaphore::new(1),
        });
        Self {
            blobs: Blobs {
                catalog,
                environment,
                store_clock: Arc::new(|| None),
                reader: store.into(),
                table_writers: Semaphore::new(1).into(),
            },
            limits: Limits::default(),
            shared,
        }
    }

    pub fn with_store_clock(
        mut self,
        clock: Arc<dyn Fn() -> Option<spoor_model::Timestamp> + Send + Sync>,
    ) -> Self {
        self.blobs.store_clock = clock;
        self
    }

    pub fn with_limits(self, limits: Limits) -> Self {
        Self { limits, ..self }
    }

    /// Makes the list if there is none. Every file that lands after this returns is matched against its entries.
    pub async fn update(
        &self,
        update: &Update,
        mut text: impl BufRead + Seek + Send + 'static,
    ) -> Result<(List, Changes)> {
        let is_large =
            text.seek(SeekFrom::End(0)).map_err(ListsError::unavailable)? > self.limits.whole_text_bytes;
        let room = if is_large { &self.shared.large_updates } else { &self.shared.small_updates };
        let (mut attempts, mut damaged_since) = (self.shared.turns.attempts(&update.name), None);
        loop {
            attempts.wait().await?;
            let _room = room.acquire().await;
            match update::apply(&self.blobs, self.limits, update, text, &mut damaged_since).await? {
                ControlFlow::Break(outcome) => return Ok(outcome),
                ControlFlow::Continue(unused) => text = unused,
            }
        }
    }

    /// Its alerts stay.
    pub async fn remove(&self, name: &str) -> Result<List> {
        loop {
            let snapshot = self.blobs.catalog.confirmed().await?;
            let (list, progress) = (List::named(&snapshot, name)?, Progress::of(&snapshot, name)?);
            let (usage, same_rules) = in_rules::usage_of(&snapshot, name)?;
            if let Some(Usage { rule, .. }) = usage {
                return Err(ListsError::Invalid(format!(
                    "the rule {rule} names the list; change or remove that first"
                )));
            }
            let registers = vec![
                list.update(RegisterChange::Delete),
                progress.update(RegisterChange::Delete),
                next_version(&snapshot),
                same_rules,
            ];
            match self.blobs.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await {
                Err(CommitError::Refused(Refusal::RegisterChanged(_))) => {}
                outcome => return Ok(outcome.map(|_| list)?),
            }
        }
    }

    /// Also gives how many entries that was. A later file may bring them back.
    pub async fn remove_entry(&self, name: &str, text: &str) -> Result<(List, u64)> {
        let mut attempts = self.shared.turns.attempts(name);
        loop {
            attempts.wait().await?;
            let _room = self.shared.small_updates.acquire().await;
            if let Some(outcome) = update::remove(&self.blobs, self.limits, name, text).await? {
                return Ok(outcome);
            }
        }
    }

    /// Its entries whose text holds `text`, in any case, in no useful order. One part of the list is in memory at a time.
    pub fn entries(
        &self,
        snapshot: &Snapshot,
        list: List,
        text: &str,
        most: usize,
    ) -> impl Stream<Item = Result<Entry>> + use<> {
        let (blobs, text, pin) = (self.blobs.clone(), text.to_lowercase(), self.blobs.catalog.pin(snapshot));
        let of_part = move |part: Part| {
            let (_held_until_the_end, blobs, text) = (&pin, blobs.clone(), text.clone());
            let is_wanted = move |entry: &FeedEntry| entry.text.to_lowercase().contains(&text);
            async move { part.find(&blobs, is_wanted, most).await }
        };
        let each = |found: Vec<(u32, Entry)>| stream::iter(found).map(|(_, entry)| Ok(entry));
        stream::iter(Vec::from_iter(list.parts_in_use().cloned()))
            .then(of_part)
            .map_ok(each)
            .try_flatten()
            .take(most)
    }

    /// Removes the entries whose time has come. No I/O unless there may be some.
    pub async fn expire(&self) -> Result<()> {
        let (now, mut outcome) = (self.blobs.environment.now(), Ok(()));
        for list in List::all(&self.blobs.catalog.latest())? {
            if list.next_expiry().is_some_and(|time| time <= now) {
                outcome = outcome.and(self.expire_in(&list.name).await);
            }
        }
        outcome
    }

    async fn expire_in(&self, name: &str) -> Result<()> {
        let mut attempts = self.shared.turns.attempts(name);
        // Waiting for one list would hold up the others, and it comes round again.
        let mut is_over = self.shared.turns.is_taken(name).await?;
        while !is_over {
            attempts.wait().await?;
            is_over = update::expire(&self.blobs, self.limits, name).await?;
        }
        Ok(())
    }

    /// The watched lists as of this snapshot or later. No I/O unless they have changed.
    pub async fn watcher(&self, snapshot: &Snapshot) -> Result<Arc<Watcher>> {
        let mut newest = self.shared.watcher.lock().await;
        if newest.version() < version_in(snapshot) {
            // The caller may have waited here while later versions came, and the blobs of its own went.
            let latest = self.blobs.catalog.latest();
            let snapshot = if latest.seq() > snapshot.seq() { &latest } else { snapshot };
            let _pin = self.blobs.catalog.pin(snapshot);
            let loaded = Watcher::load(&self.blobs, snapshot, &newest).await;
            *self.shared.trouble.lock() = loaded.as_ref().err().cloned();
            *newest = Arc::new(loaded?);
        }
        Ok(newest.clone())
    }

    /// Why this node could not load the watched lists when it last tried. It indexes nothing meanwhile.
    pub fn trouble(&self) -> Option<ListsError> {
        self.shared.trouble.lock().clone()
    }

    pub async fn members(&self, list: &List) -> Result<Arc<Members>> {
        self.shared.members.get(&self.blobs, &self.limits, list).await
    }

    /// As [`Self::members`], checked for this use. A search can also look up a list that is too large for that, which
    /// then has only its table, and that [in chunks](read_chunks).
    pub async fn members_for_a_search(&self, list: &List, usage: &ListUse) -> Result<Arc<Members>> {
        let name = &list.name;
        match usage {
            ListUse::Column(title) if !self.limits.fits_in_a_query(list.size()) => {
                let members = self.shared.members.get_large(&self.blobs, &self.limits, list).await?;
                members.table.check_column(name, title).map_err(ListsError::Invalid).map(|()| members)
            }
            _ => {
                let members = self.members(list).await?;
                members.check(name, usage).map_err(ListsError::Invalid).map(|()| members)
            }
        }
    }

    pub async fn read_chunks(&self, chunks: Vec<UnreadChunk>) -> Result<()> {
        read_chunks(&self.blobs.reader, chunks).await
    }

    /// What a commit of rules that name these lists must include. Fails if a rule cannot name one.
    pub async fn reserve_for_rules(
        &self,
        snapshot: &Snapshot,
        uses: &ListsInRules,
    ) -> Result<Vec<RegisterUpdate>> {
        in_rules::note(snapshot, self, uses).await
    }

    pub async fn bindings(&self, snapshot: &Snapshot, names: Vec<String>) -> Result<spoor_query::Lists> {
        let (_pin, mut bindings) = (self.blobs.catalog.pin(snapshot), spoor_query::Lists::new());
        for name in names {
            let members = self.members(&List::named(snapshot, &name)?).await?;
            bindings.insert(name, members);
        }
        Ok(bindings)
    }

    /// Those of these that the list has.
    pub async fn still_listed(&self, list: &List, ids: &BTreeSet<EntryId>) -> Result<BTreeSet<EntryId>> {
        let mut listed = BTreeSet::new();
        for part in &list.parts {
            let digests = part.read_digests(&self.blobs).await?.0;
            listed.extend(digests.iter().map(|(_, digest)| digest.id).filter(|it| ids.contains(it)));
        }
        Ok(listed)
    }

    /// The first `most` entries that rank after one place and up to another, in that order. Also gives the place up to
    /// which there are no others.
    pub async fn entries_between(
        &self,
        list: &List,
        after: Rank,
        mut through: Rank,
        most: usize,
    ) -> Result<(Vec<Entry>, Rank)> {
        let (mut first, mut entries) = (Vec::new(), Vec::new());
        for (at, part) in list.parts.iter().enumerate() {
            let last = Rank { revision: part.revision.max(list.watched_from.revision), id: EntryId::LAST };
            if !part.roles.indicator || last <= after {
                continue;
            }
            for (number, digest) in part.read_digests(&self.blobs).await?.0 {
                let rank = list.rank_of(&digest);
                first.extend((after < rank && rank <= through).then_some((rank, at, number)));
            }
            if first.len() > most {
                through = first.select_nth_unstable(most - 1).1.0;
                first.truncate(most);
            }
        }
        first.sort_unstable_by_key(|&(_, part, number)| (part, number));
        for (at, part) in list.parts.iter().enumerate() {
            let numbers = Vec::from_iter(first.iter().filter(|it| it.1 == at).map(|it| it.2));
            if !numbers.is_empty() {
                entries.extend(part.read_entries(&self.blobs, numbers).await?);
            }
        }
        entries.iter_mut().for_each(|entry| entry.added = list.watched(entry.added));
        entries.sort_by_cached_key(Entry::rank);
        Ok((entries, through))
    }
}
