//! A table's rewrite may split one file into several. Each of those only repeats some of its rows, as another writer's file
//! could. Together they have each of its rows once and nothing else, which is the evidence of a compaction the other way round.
//!
//! A copy of a table may date a compacted file between its parts. The same evidence then counts the parts on both sides of it.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use spoor_model::rotation::split;
use spoor_store::{ReadError, object_path};

use super::super::lines::Survey;
use super::super::presence::{look, unless_unreadable};
use super::super::saved;
use super::super::subject::{Seen, unavailable};
use super::Comparison;
use crate::node::Place;

/// The pieces are written together, so it looks among so many files of the nearest dates.
const SIBLINGS_MAX: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Siblings {
    Unread,
    /// Those too whose rows the entry has taken.
    AlsoItsParts,
}

impl Comparison<'_> {
    /// Whether the subject, all of whose rows the entry has, and those files beside it are that entry's pieces.
    pub(super) async fn is_split_from(
        &self,
        at: usize,
        own: &Survey,
        among: Siblings,
    ) -> Result<bool, ReadError> {
        let (entry, equality) = (&self.found.entries[at].entry, self.surveyor().equality);
        let left = entry.records().saturating_sub(own.records);
        let copies_of = (among == Siblings::AlsoItsParts).then_some(entry.name());
        let siblings = if left > 0 { self.siblings(copies_of).await? } else { Vec::new() };
        if siblings.is_empty() {
            return Ok(false);
        }
        let saved = saved::in_rows(self.context, entry, None, equality, Vec::new(), |_| true).await?;
        let mut whole = Survey::of(saved.unwrap_or_default().lines);
        whole.take(&whole.share(&own.lines, false));
        self.have_exactly(siblings, whole, left).await
    }

    /// Whether files beside it that are still unread have exactly those of the subject's rows that no saved part has.
    pub(super) async fn has_unread_parts(&self, own: &Survey) -> Result<bool, ReadError> {
        let mut whole = Survey::of(own.lines.clone());
        whole.take_numbers(&own.taken());
        self.have_exactly(self.siblings(None).await?, whole, own.free_records()).await
    }

    /// Whether some of them have the `left` free rows of a whole between them, and no others.
    async fn have_exactly(
        &self,
        siblings: Vec<Seen>,
        mut whole: Survey,
        mut left: u64,
    ) -> Result<bool, ReadError> {
        for sibling in siblings {
            let surveyor = self.surveyor();
            let read = self.subject.read(self.context.tools, &sibling, |stored| surveyor.read(stored));
            let piece = match read.await.and_then(Option::transpose) {
                Err(error @ ReadError::Unavailable(_)) => return Err(error),
                // Another file's troubles must not hold up the subject.
                read => read.ok().flatten().unwrap_or_default(),
            };
            let shared = whole.share(&piece.lines, false);
            if shared.records() == piece.records {
                whole.take(&shared);
                left = left.saturating_sub(piece.records);
            }
            if left == 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Those that are unread. If a file is named, also its copies, and none unless it has some.
    async fn siblings(&self, copies_of: Option<&str>) -> Result<Vec<Seen>, ReadError> {
        let logs = self.context.node.reader(Place::of(&self.subject.source)).map_err(unavailable)?;
        let folder = split(&self.file.key).0;
        let prefix = folder.strip_suffix('/').map(object_path);
        let (mut listing, mut nearest) = (logs.store().list(prefix.as_ref()), BTreeSet::new());
        // A folder that cannot be listed must not hold it up. It asks again for as long as it may wait.
        while let Ok(Some(file)) = listing.try_next().await {
            let key = file.location.to_string();
            if split(&key).0 == folder && key != self.file.key {
                let date = file.last_modified.timestamp_nanos_opt().unwrap_or_default();
                nearest.insert((date.abs_diff(self.file.version.modified.0), key));
                if nearest.len() > SIBLINGS_MAX {
                    nearest.pop_last();
                }
            }
        }
        let (mut siblings, mut has_copies) = (Vec::new(), false);
        for (_, key) in nearest {
            let entry =
                self.context.ledger.file(self.subject.file.source, &key).await.map_err(unavailable)?;
            let original = entry.as_ref().and_then(|it| it.facts.duplicate_of.as_ref()).map(|it| &*it.key);
            has_copies |= original.is_some() && original == copies_of;
            if original.map_or(entry.as_ref().is_none_or(|it| !it.knows_a_text()), |_| original == copies_of)
            {
                siblings.extend(unless_unreadable(look(self.subject, &key).await)?);
            }
        }
        Ok(if has_copies || copies_of.is_none() { siblings } else { Vec::new() })
    }
}
