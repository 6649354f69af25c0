//! An indicator stands while any statement of it does.
//!
//! A list has one entry for each indicator, with the first statement's row, and that is all that watchers and hunts see.
//! Each other statement that may outlast it is kept as a *reserve*, which is neither an indicator nor a key. When the
//! first expires or is withdrawn, a reserve takes its place in the same commit.

use std::sync::Arc;

use foldhash::HashMap;
use spoor_query::FeedEntry;

use super::draft::Draft;
use crate::blobs::Blobs;
use crate::entry::{Added, Entry, EntryId};
use crate::error::Result;
use crate::part::{Marks, Roles};

/// The indicators whose entries leave, each with when it came.
pub(super) type Leaving = HashMap<EntryId, Added>;

/// `removed` is for each of the draft's old parts. Gives how many of the indicators stay.
pub(super) async fn promote(
    blobs: &Blobs,
    draft: &mut Draft<'_>,
    leaving: Leaving,
    removed: &mut [Marks],
) -> Result<u64> {
    let (leaving, mut heirs) = (Arc::new(leaving), HashMap::<EntryId, (usize, u32, Entry)>::default());
    let parts = draft
        .list
        .parts
        .iter()
        .enumerate()
        .filter(|(_, it)| it.roles == Roles::RESERVE && !leaving.is_empty());
    for (at, part) in parts {
        let wanted = leaving.clone();
        let is_wanted = move |it: &FeedEntry| wanted.contains_key(&EntryId::of_indicator(&it.target));
        for (number, entry) in part.find(blobs, is_wanted, usize::MAX).await? {
            let lasting = |it: &Entry| (it.listed.valid_until.is_none(), it.listed.valid_until, it.written);
            let id = EntryId::of_indicator(&entry.listed.target);
            if !removed[at].has(number)
                && heirs.get(&id).is_none_or(|(.., other)| lasting(other) < lasting(&entry))
            {
                heirs.insert(id, (at, number, entry));
            }
        }
    }
    let mut heirs = Vec::from_iter(heirs);
    heirs.sort_unstable_by_key(|(id, _)| *id);
    let promoted = |(id, (at, number, Entry { listed, written, .. })): (EntryId, (usize, u32, Entry))| {
        removed[at].add(number);
        Entry { listed: FeedEntry { is_indicator: true, ..listed }, added: leaving[&id], written }
    };
    let (count, entries) = (heirs.len() as u64, heirs.into_iter().map(promoted).collect());
    draft.add(entries).await.map(|()| count)
}
