//! Dismisses a key's earlier versions, for a source whose user has said that a new version replaces them.

use std::cmp::Reverse;

use spoor_catalog::Share;
use spoor_store::ReadError;

use super::Comparison;
use crate::pipeline::identity::earlier::Earlier;
use crate::pipeline::identity::plan::Gift;

/// Under `replace`, so many earlier versions of a key are remembered for their alerts.
const MEMORIES_KEPT: usize = 4;

impl Comparison<'_> {
    pub(super) async fn dismiss_earlier_versions(&mut self) -> Result<(), ReadError> {
        let key = &self.file.key;
        for giver in self.plan.givers.iter_mut().filter(|it| it.entry.name() == key && it.entry.is_listed()) {
            giver.gift = match std::mem::replace(&mut giver.gift, Gift::None(Share::Dismissed)) {
                whole @ Gift::Whole(_) => whole,
                Gift::Lines { .. } | Gift::Matches(_) => Gift::Matches(Share::Dismissed),
                Gift::None(_) => Gift::None(Share::Dismissed),
            };
        }
        self.found.entries.sort_by_key(|it| Reverse(it.entry.seq));
        let (mut at, mut memories) = (0, 0);
        while let Some(Earlier { entry, name, .. }) = self.found.entries.get(at) {
            let is_version = *name == self.file.key && entry.file.source == self.subject.file.source;
            memories += usize::from(is_version && !entry.is_listed());
            if is_version
                && (entry.is_listed() || memories > MEMORIES_KEPT)
                && self.holder_of(at).await?.is_none()
            {
                self.give(at, Gift::None(Share::Dismissed));
            } else {
                at += 1;
            }
        }
        Ok(())
    }
}
