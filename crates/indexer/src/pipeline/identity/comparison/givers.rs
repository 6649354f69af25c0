//! Keeps the list of entries that give the subject lines.
//!
//! Several texts may match its start, but each of its lines can stand for only one saved line.

use spoor_catalog::FileOutcome;

use super::Comparison;
use crate::pipeline::identity::earlier::Earlier;
use crate::pipeline::identity::plan::{Gift, Giver};

impl Comparison<'_> {
    /// Whole texts all lie at the subject's start, whose lines can stand for those of only one. That is the longest, which
    /// is the best evidence. The others keep their lines.
    pub(super) fn give(&mut self, at: usize, gift: Gift) {
        let earlier = self.found.entries.remove(at);
        if let (Gift::Whole(bytes), Some(taken)) = (&gift, self.start_taken_from_others(&earlier)) {
            if taken >= *bytes {
                return self.found.present.push(earlier);
            }
            self.return_starts_other_than(&earlier);
        }
        self.add_giver(earlier, gift);
    }

    /// How much of the subject's start stands for this giver's lines, if they are other events than those of `earlier`.
    fn overlap(&self, giver: &Giver, earlier: &Earlier) -> Option<u64> {
        let Gift::Whole(bytes) = giver.gift else { return None };
        giver
            .entry
            .shows_other_events(&earlier.entry, self.subject.source.settings.overwrites)
            .then_some(bytes)
    }

    pub(super) fn start_taken_from_others(&self, earlier: &Earlier) -> Option<u64> {
        self.plan.givers.iter().filter_map(|it| self.overlap(it, earlier)).max()
    }

    fn return_starts_other_than(&mut self, longer: &Earlier) {
        let givers =
            std::mem::take(&mut self.plan.givers).into_iter().zip(std::mem::take(&mut self.as_found));
        (self.plan.old_bytes, self.plan.continues_own, self.plan.needs_copy, self.log) = Default::default();
        self.plan.marks.clear();
        self.found.given.clear();
        for (giver, earlier) in givers {
            if self.overlap(&giver, longer).is_some() {
                self.found.entries.push(earlier);
            } else {
                self.add_giver(earlier, giver.gift);
            }
        }
    }

    fn add_giver(&mut self, earlier: Earlier, gift: Gift) {
        self.found.given.push(earlier.entry.file.id);
        let is_own = Some(earlier.entry.file.id) == self.subject.own.map(|own| own.file.id);
        if let Gift::Whole(bytes) = gift {
            self.plan.old_bytes = self.plan.old_bytes.max(bytes);
            self.plan.marks.extend(earlier.stream().map(|it| it.mark).filter(|_| bytes < u64::MAX));
            self.plan.continues_own |= is_own;
        }
        if !matches!(gift, Gift::None(_)) {
            // A file that is indexed again keeps its copy only if it needs one.
            self.plan.needs_copy |= match earlier.stream() {
                stream if is_own && self.subject.is_redone => stream.is_some_and(|it| it.needs_copy),
                _ => earlier.is_copied,
            };
            if !matches!(earlier.entry.outcome, FileOutcome::Indexed { records: 0, .. }) {
                self.log.get_or_insert(earlier.log());
            }
        }
        self.plan.givers.push(Giver { entry: earlier.entry.clone(), gift });
        self.as_found.push(earlier);
    }
}
