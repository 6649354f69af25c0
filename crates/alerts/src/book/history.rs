//! The earlier editions that counting has yet to pass through, as what each save replaced. No I/O.
//!
//! A match is counted under the rules of the time when it was recorded, however far behind counting is.

use std::collections::{BTreeMap, BTreeSet};

use spoor_model::Seq;
use spoor_rules::{Lives, RuleSet, SavePoint};

use super::edition::Edition;
use super::save::{Ending, Former, Save, SavePlace};

/// The rules under which a range of batches is counted.
#[derive(Default)]
pub(crate) struct Period {
    pub rules: RuleSet,
    pub version: Seq,
    pub start: SavePlace,
    /// None for the newest rules.
    pub end: Option<SavePlace>,
    /// Its own, if it has one, and those of the later periods.
    pub endings: Vec<Ending>,
    /// The counting rules whose verdicts cannot be left to the next period.
    pub changing: BTreeSet<String>,
}

impl Edition {
    /// As it is saved in the place of the version `replaced`. Counting has passed the saves up to `counted`.
    pub fn succeeding(
        mut self,
        (before, replaced): (&Self, Seq),
        point: SavePoint,
        ending: Option<Ending>,
        counted: SavePlace,
    ) -> Self {
        let lives = self.set.lives_after(&before.set, point);
        self.set = self.set.with_lives(&lives);
        self.saves.drain(..counted.among(&self.saves));
        if self.saves.is_empty()
            && ending.is_none()
            && (point.batch <= counted.batch || before.set.counting_ids().next().is_none())
        {
            return self;
        }
        // An edition that lasted for no batch is passed over, unless a window may have fallen due under it.
        let is_passed_over = |last: &mut Save| last.after >= point.batch && ending.is_none();
        let mut save = self.saves.pop_if(is_passed_over).unwrap_or_else(|| Save {
            after: point.batch,
            replaced,
            rules: BTreeMap::new(),
            lives: Lives::new(),
            ending,
        });
        for id in self.pages.keys() {
            let [old, new] = [before, &self].map(|it| it.set.get(id));
            if old.map(|it| it.info().version) != new.map(|it| it.info().version) {
                save.rules.entry(id.clone()).or_insert_with(|| old.map(Former::of));
            }
        }
        for (id, life) in before.set.lives().into_iter().filter(|(id, life)| lives.get(id) != Some(life)) {
            save.lives.entry(id).or_insert(life);
        }
        self.saves.push(save);
        self
    }

    /// That of a shard which has come so far. `version` is this edition's.
    pub fn period_after(&self, version: Seq, place: SavePlace) -> Period {
        let (passed, ahead) = self.saves.split_at(place.among(&self.saves));
        let start = passed.iter().map(Save::place).reduce(SavePlace::latest).unwrap_or_default();
        let Some(next) = ahead.first() else {
            return Period { rules: self.set.clone(), version, start, ..Period::default() };
        };
        let rules = self.rules_before(ahead);
        Period {
            changing: rules.counting_changed_in(&self.rules_before(&ahead[1..])),
            rules,
            version: next.replaced,
            start,
            end: Some(next.place()),
            endings: ahead.iter().filter_map(|save| save.ending.clone()).collect(),
        }
    }

    fn rules_before(&self, ahead: &[Save]) -> RuleSet {
        if ahead.is_empty() {
            return self.set.clone();
        }
        let (mut former, mut lives) = (BTreeMap::new(), self.set.lives());
        for save in ahead.iter().rev() {
            former.extend(&save.rules);
            lives.extend(save.lives.clone());
        }
        let unchanged = self.set.rules().iter().filter(|it| !former.contains_key(&it.info().id)).cloned();
        let mut rules = Vec::from_iter(
            unchanged.chain(former.values().filter_map(|it: &&Option<Former>| it.as_ref()?.rule())),
        );
        rules.sort_by(|a, b| a.info().id.cmp(&b.info().id));
        RuleSet::compile(rules).with_lives(&lives)
    }
}
