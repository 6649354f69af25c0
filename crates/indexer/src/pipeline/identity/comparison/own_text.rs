//! Finds the text that the subject has grown from: the last of its inode or of its key.
//!
//! That is by far the most common change, and marks alone show it, so it is tried first.

use std::cmp::Reverse;

use spoor_catalog::{FileOutcome, Original};
use spoor_model::SourceId;
use spoor_store::ReadError;

use super::Comparison;
use crate::pipeline::identity::evidence::{Pair, SharedStart};
use crate::pipeline::identity::plan::Gift;
use crate::pipeline::identity::presence::{Proof, holder_of, look};

impl Comparison<'_> {
    /// Takes the last text of its inode, or else of its key, if it starts with that. Gives the original of a link.
    pub(super) async fn take_own_text(&mut self) -> Result<Option<Original>, ReadError> {
        let source = self.subject.file.source;
        // Earlier releases indexed each name of an inode.
        let has_own_inode = self.subject.own.is_some_and(|own| {
            own.records() > 0 && own.file.version.etag.inode() == self.file.version.etag.inode()
        });
        self.found.entries.sort_by_key(|it| (it.entry.is_displaced(), Reverse(it.entry.seq)));
        let mut at = 0;
        while let Some(earlier) = self.found.entries.get(at) {
            let (entry, relation) = (&earlier.entry, self.relation(earlier));
            if !relation.is_same_inode || entry.facts.overwritten || earlier.is_rest() {
                at += 1;
                continue;
            }
            let is_shown =
                entry.outcome != FileOutcome::Forgotten && !entry.facts.gone && !entry.is_displaced();
            let other_name = match is_shown && !relation.is_same_key && entry.file.source == source {
                true => look(self.subject, &earlier.name).await?,
                false => None,
            };
            let link = other_name.and_then(|it| it.stat).filter(|it| Some(it.identity) == self.plan.identity);
            match (link, earlier.whole) {
                // The logs of cloned hosts have one identity on their several file systems.
                (Some(link), _) if Some(link.device) != self.file.stat.as_ref().map(|it| it.device) => {
                    self.found.entries.remove(at);
                }
                (Some(link), _) if !has_own_inode => {
                    return Ok(Some(Original { key: earlier.name.clone(), etag: link.version.etag }));
                }
                // A forgotten one may be the memory of a removed source, which had read further.
                (_, Some(bytes))
                    if !self.has_giver_in(entry.file.source)
                        || is_shown
                        || entry.file.source != source
                        || entry.outcome == FileOutcome::Forgotten =>
                {
                    self.give(at, Gift::Whole(bytes))
                }
                (_, whole) => {
                    self.found.entries[at].is_overwritten = whole.is_none();
                    at += 1;
                }
            }
        }
        let was_unread =
            self.subject.own.is_some_and(|own| matches!(own.outcome, FileOutcome::Failed { .. }));
        let mut is_first_of_key = true;
        at = 0;
        while let Some(earlier) = self.found.entries.get(at) {
            let (entry, has_key) = (&earlier.entry, earlier.name == self.file.key);
            let is_last = match entry.is_displaced() {
                true => was_unread && is_first_of_key && !entry.facts.overwritten,
                false => !entry.facts.gone,
            };
            is_first_of_key &= !(has_key && entry.is_displaced());
            // Two sources of an earlier release may both have indexed it.
            let is_wanted = self.plan.givers.is_empty() || entry.file.source != source;
            let holder = || holder_of(self.context, self.subject, earlier, Proof::HeadOrDraft);
            match earlier.whole.filter(|_| has_key && is_last && is_wanted && !earlier.is_rest()) {
                Some(bytes) if holder().await?.is_none() => self.give(at, Gift::Whole(bytes)),
                _ => at += 1,
            }
        }
        Ok(None)
    }

    fn has_giver_in(&self, source: SourceId) -> bool {
        self.plan.sources().any(|entry| entry.file.source == source)
    }

    /// Nested sources of an earlier release both indexed a log. Once it is rotated they know its text by different names, and
    /// a version that goes on with one's entry must take the other's too.
    pub(super) async fn take_second_reading(&mut self) -> Result<(), ReadError> {
        let mut at = 0;
        while let Some(earlier) = self.found.entries.get(at).filter(|_| self.plan.continued().is_some()) {
            let (entry, pair) = (&earlier.entry, Pair { is_same_log: Some(false), ..self.pair(earlier) });
            let start = SharedStart { times: entry.stated(), is_whole: true };
            let is_twin = !self.has_giver_in(entry.file.source)
                && entry.records() > 0
                && !earlier.is_rest()
                && pair.is_shown_by_start(start);
            match earlier.whole.filter(|_| is_twin) {
                Some(bytes) if self.holder_of(at).await?.is_none() => self.give(at, Gift::Whole(bytes)),
                _ => at += 1,
            }
        }
        Ok(())
    }
}
