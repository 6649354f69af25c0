//! What is recorded of each finding, whether it alerts or not, so that a rebuild or a copy has nothing to judge again.
//!
//! Judging again would use today's conditions and readers, and another order of arrival.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_model::Seq;

use super::Correlator;
use super::event::{Event, LinePlace};
use crate::RuleSet;
use crate::counting::{Feed, stable_hash};

/// Store it with a shard's cursor.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recording {
    /// Of the batches up to this one, only the alerts were recorded.
    pub after: u64,
    /// For each copy, the version of the rules from which on it has had findings of its own.
    pub copies: BTreeMap<String, Seq>,
    /// For each sum that waits for a search, the first batch that may yet give a finding.
    pub unjudged_from: BTreeMap<String, u64>,
    /// That of the rules in this round.
    #[serde(skip)]
    pub version: Seq,
    /// The last batch of this round.
    #[serde(skip)]
    pub through: u64,
}

/// One life of a rule, or one copy of that.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Instance([u8; 8]);

/// Who found it, and who was told.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Passage {
    /// Whose group it mutes. None for a moment at which a threshold holds.
    mutes: Option<Instance>,
    readers: Vec<Instance>,
    /// It raised no alert.
    pub(super) is_silent: bool,
    /// Nor would it have for the original, if this is a copy.
    pub(super) was_silenced: bool,
    version: Seq,
    counted_through: u64,
    /// The place, file, record and text of the match that it shows.
    shown: (LinePlace, u64, u64, [u8; 7]),
}

impl Passage {
    /// Of two findings of one rule. Only an alert mutes an alert, and only an alert mutes in another life of the rule.
    pub(super) fn repeats(&self, other: &Self) -> bool {
        self.mutes.is_some() && (!other.is_silent || (self.is_silent && self.mutes == other.mutes))
    }

    pub(super) fn shown(&self, event: Event) -> Event {
        let (line, file, record, text) = self.shown;
        Event { line, file, record, text, ..event }
    }
}

impl Correlator {
    /// See [`Recording::unjudged_from`].
    pub fn unjudged_sums(&self, rules: &RuleSet) -> BTreeMap<String, u64> {
        let slides = |id| rules.counting(id).is_some_and(|(_, rule)| rule.is_threshold());
        let waiting = self.rules.iter().filter(|(id, state)| state.older.retry_at.is_some() && slides(id));
        waiting.filter_map(|(id, state)| Some((id.clone(), state.awaited_batch()?))).collect()
    }
}

impl Recording {
    /// Of two shards of one partition.
    pub fn join(mut self, other: Self) -> Self {
        self.after = self.after.max(other.after);
        self.copies.extend(other.copies);
        for (id, first) in other.unjudged_from {
            self.unjudged_from.entry(id).and_modify(|it| *it = first.min(*it)).or_insert(first);
        }
        self
    }

    /// Whether the findings of this round's batches are recorded.
    pub(super) fn covers_round(&self) -> bool {
        self.after < self.through
    }

    /// A new copy may have moved `after` past it.
    pub(super) fn covers(&self, passage: &Passage) -> bool {
        self.after < passage.counted_through
    }

    /// The rule as it is counted here, and its original.
    fn instances(&self, rules: &RuleSet, id: &str) -> [Instance; 2] {
        let copy = rules.get(id).filter(|it| rules.is_copy(it)).map(|_| self.copies.get(id));
        let shape = rules.counting(id).map(|(shape, _)| shape);
        [copy, None].map(|copy| Instance(stable_hash(&(id, shape, copy)).to_le_bytes()))
    }

    pub(super) fn passage<'a>(
        &self,
        rules: &RuleSet,
        mutes: Option<&str>,
        readers: impl Iterator<Item = &'a Feed>,
        shown: &Event,
        [is_silent, was_silenced]: [bool; 2],
    ) -> Passage {
        Passage {
            mutes: mutes.map(|id| self.instances(rules, id)[0]),
            readers: readers.map(|feed| self.instances(rules, &feed.rule)[0]).collect(),
            is_silent,
            was_silenced,
            version: self.version,
            counted_through: self.through,
            shown: (shown.line, shown.file, shown.record, shown.text),
        }
    }

    /// Lets the alert of an earlier life mute the rule as it is now.
    pub(super) fn adopt(&self, rules: &RuleSet, id: &str, passage: &mut Passage) {
        if !passage.is_silent {
            passage.mutes = Some(self.instances(rules, id)[0]);
        }
    }

    /// Without its readers, if it was found under earlier rules than this round's.
    pub(super) fn of_earlier_rules(&self, passage: Passage) -> Option<Passage> {
        (passage.version < self.version).then_some(Passage { readers: Vec::new(), ..passage })
    }

    /// A copy's past is its original's.
    fn is_among(&self, rules: &RuleSet, id: &str, named: &[Instance], version: Seq) -> bool {
        let [own, original] = self.instances(rules, id);
        named.contains(&own) || (named.contains(&original) && self.copies.get(id) > Some(&version))
    }

    pub(super) fn is_muted_by(&self, rules: &RuleSet, id: &str, passage: &Passage) -> bool {
        self.is_among(rules, id, passage.mutes.as_slice(), passage.version)
    }

    pub(super) fn was_told(&self, rules: &RuleSet, id: &str, passage: &Passage) -> bool {
        self.is_among(rules, id, &passage.readers, passage.version)
    }
}
