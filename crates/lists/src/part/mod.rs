//! A part: some of a list's entries, in immutable blobs. An update writes only new parts, and marks entries of the old
//! ones as removed, so nodes load little for it.
//!
//! | Blob | Is read |
//! |---|---|
//! | [pages](pages) | by every node if the list is watched, and by queries |
//! | [triggers](triggers) | by every node if the list is watched |
//! | digests | only by updates and hunts |

mod pages;
mod triggers;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, Seq};
use spoor_query::FeedEntry;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use self::pages::{PageReader, Pages};
pub(crate) use self::triggers::{EVERY_BLOCK, TriggerTable, check_of, share_of};
use crate::blobs::{Blobs, compute, compute_in_parallel, decode, encode};
use crate::entry::{Added, Entry, EntryId, Second};
use crate::error::Result;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub pages: ObjectId,
    pub triggers: ObjectId,
    pub digests: ObjectId,
    /// A [`Marks`] of the entries that have left the list, or have moved to a later part.
    pub removed: Option<ObjectId>,
    /// Those of all its entries, so that nobody reads what is of no use to them.
    pub roles: Roles,
    pub entries: u32,
    pub live: u32,
    /// Of the entries that came with it.
    pub revision: Seq,
    /// No live entry was written earlier.
    pub oldest: Second,
    /// No live entry is valid for less long.
    pub first_end: Option<Second>,
    /// What a node that watches it holds.
    pub bytes: u64,
    pub unpacked_bytes: u64,
}

/// All that an update or a hunt needs of an entry that it leaves alone.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Digest {
    pub id: EntryId,
    pub content: Content,
    pub added: Added,
    pub written: Second,
    pub valid_until: Option<Second>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Roles {
    pub indicator: bool,
    pub key: bool,
}

impl Roles {
    /// Of a statement that waits for another of the same indicator to leave.
    pub const RESERVE: Self = Self { indicator: false, key: false };

    pub fn of(entry: &FeedEntry) -> Self {
        Self { indicator: entry.is_indicator, key: entry.is_key }
    }
}

/// A hash of all about an entry that its ID leaves out.
pub(crate) type Content = [u8; 8];

pub(crate) fn content_of(entry: &FeedEntry) -> Content {
    let until = entry.valid_until.map_or(0, |time| time.seconds() as u64);
    let of_text = xxh3_64_with_seed(entry.text.as_bytes(), until << 1 | u64::from(entry.is_key));
    xxh3_64_with_seed(entry.row.as_bytes(), of_text).to_le_bytes()
}

/// A set of a part's entries, by number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Marks(Vec<u64>);

impl Marks {
    pub fn has(&self, number: u32) -> bool {
        self.0.get(number as usize / 64).is_some_and(|word| word >> (number % 64) & 1 == 1)
    }

    pub fn add(&mut self, number: u32) {
        let word = number as usize / 64;
        self.0.resize(self.0.len().max(word + 1), 0);
        self.0[word] |= 1 << (number % 64);
    }

    pub fn count(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }
}

impl Part {
    /// Its revision is for its commit to fill in.
    pub async fn write(blobs: &Blobs, roles: Roles, mut entries: Vec<Entry>) -> Result<Self> {
        let (count, oldest) = (entries.len() as u32, entries.iter().map(|entry| entry.written).min());
        let first_end = entries.iter().filter_map(Entry::valid_until).min();
        let unpacked_bytes = entries.iter().map(|entry| entry.memory_bytes() as u64).sum();
        let (pages, triggers, digests) = compute_in_parallel(move || {
            // Like entries compress better together.
            entries.par_sort_by_key(|Entry { listed, .. }| (listed.text.len(), listed.text.bytes().next()));
            let digest = |entry @ Entry { listed, added, written }: &Entry| Digest {
                id: EntryId::of(listed),
                content: content_of(listed),
                added: *added,
                written: *written,
                valid_until: entry.valid_until(),
            };
            let digests = || encode(&Vec::from_iter(entries.iter().map(digest)));
            let (triggers, (pages, digests)) = rayon::join(
                || TriggerTable::encode(&entries),
                || rayon::join(|| Pages::encode(&entries), digests),
            );
            Ok((pages, triggers, digests))
        })
        .await?;
        let bytes = if roles.indicator { (pages.len() + triggers.len()) as u64 } else { 0 };
        let (pages, triggers, digests) =
            tokio::try_join!(blobs.write(pages), blobs.write(triggers), blobs.write(digests))?;
        let oldest = oldest.unwrap_or_default();
        Ok(Self {
            pages,
            triggers,
            digests,
            removed: None,
            roles,
            first_end,
            entries: count,
            live: count,
            revision: 0,
            oldest,
            bytes,
            unpacked_bytes,
        })
    }

    pub fn blobs(&self) -> impl Iterator<Item = ObjectId> + use<> {
        [self.pages, self.triggers, self.digests].into_iter().chain(self.removed)
    }

    /// As it is kept by an entry that outlives the part.
    pub fn resolve(&self, added: Added) -> Added {
        if added.revision == 0 { Added { revision: self.revision, ..added } } else { added }
    }

    /// Fails if a blob that an update does not otherwise read is damaged, so that replacing a list mends it.
    pub async fn check(&self, blobs: &Blobs) -> Result<()> {
        blobs.read(self.pages).await?;
        blobs.read(self.triggers).await.map(drop)
    }

    pub async fn read_removed(&self, blobs: &Blobs) -> Result<Marks> {
        match self.removed {
            Some(id) => decode(&blobs.read(id).await?),
            None => Ok(Marks::default()),
        }
    }

    /// Those of the live entries, each with its number.
    pub async fn read_digests(&self, blobs: &Blobs) -> Result<(Vec<(u32, Digest)>, Marks)> {
        let (bytes, removed) = tokio::try_join!(blobs.read(self.digests), self.read_removed(blobs))?;
        let part = self.clone();
        compute(move || {
            let live = (0..).zip(decode::<Vec<Digest>>(&bytes)?).filter(|(number, _)| !removed.has(*number));
            let live =
                live.map(|(number, it)| (number, Digest { added: part.resolve(it.added), ..it })).collect();
            Ok((live, removed))
        })
        .await
    }

    /// The entries with these numbers, which rise.
    pub async fn read_entries(&self, blobs: &Blobs, numbers: Vec<u32>) -> Result<Vec<Entry>> {
        let (pages, part) = (Pages::new(blobs.read(self.pages).await?), self.clone());
        compute(move || {
            let mut reader = PageReader::default();
            let read =
                |number| reader.entry(&pages, number).map(|it| Entry { added: part.resolve(it.added), ..it });
            numbers.into_iter().map(read).collect()
        })
        .await
    }

    /// The first `most` of the live entries that are wanted, each with its number. It holds no others.
    pub async fn find(
        &self,
        blobs: &Blobs,
        is_wanted: impl Fn(&FeedEntry) -> bool + Send + 'static,
        most: usize,
    ) -> Result<Vec<(u32, Entry)>> {
        let (pages, removed) = tokio::try_join!(blobs.read(self.pages), self.read_removed(blobs))?;
        let (pages, count) = (Pages::new(pages), self.entries);
        compute(move || {
            let mut reader = PageReader::default();
            let live = (0..count).filter(|number| !removed.has(*number));
            let read = live.map(|number| Ok((number, reader.entry(&pages, number)?)));
            read.filter(|it| it.as_ref().map_or(true, |(_, entry)| is_wanted(&entry.listed)))
                .take(most)
                .collect()
        })
        .await
    }

    pub async fn read_all_but(&self, blobs: &Blobs, removed: &Marks) -> Result<Vec<Entry>> {
        self.read_entries(blobs, (0..self.entries).filter(|number| !removed.has(*number)).collect()).await
    }
}
