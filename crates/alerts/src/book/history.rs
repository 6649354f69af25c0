//! The earlier editions that counting has yet to pass through, as what each save replaced. No I/O.
//!
//! A match is counted under the rules of the time when it was recorded, however far behind counting is.

use std::collections::BTreeMap;

use spoor_catalog::AlertPosition;
use spoor_model::Seq;
use spoor_rules::{Lives, RuleSet, SavePoint};

use super::edition::Edition;
use super::save::{Former, Save};

/// The rules under which a range of batches is counted.
#[derive(Default)]
pub(crate) struct Period {
    pub rules: RuleSet,
    pub version: Seq,
    pub after: AlertPosition,
    /// None for the newest rules.
    pub through: Option<AlertPosition>,
}

impl Edition {
    /// As it is saved in the place of the version `replaced`. Counting has no batch left up to `counted_through`.
    pub fn succeeding(
        mut self,
        (before, replaced): (&Self, Seq),
        point: SavePoint,
        counted_through: AlertPosition,
    ) -> Self {
        let lives = self.set.lives_after(&before.set, point);
        self.set = self.set.with_lives(&lives);
        self.saves.retain(|save| save.after > counted_through);
        if self.saves.is_empty()
            && (point.batch <= counted_through || before.set.counting_ids().next().is_none())
        {
            return self;
        }
        // No batch is counted under an edition that lasted for none.
        let mut save = self.saves.pop_if(|last| last.after >= point.batch).unwrap_or_else(|| Save {
            after: point.batch,
            replaced,
            rules: BTreeMap::new(),
            lives: Lives::new(),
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

    /// That of the batch after this one. `version` is this edition's.
    pub fn period_after(&self, version: Seq, batch: AlertPosition) -> Period {
        let (passed, ahead) = self.saves.split_at(self.saves.partition_point(|save| save.after <= batch));
        let after = passed.last().map_or(0, |save| save.after);
        let Some(next) = ahead.first() else {
            return Period { rules: self.set.clone(), version, after, through: None };
        };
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
        Period {
            rules: RuleSet::compile(rules).with_lives(&lives),
            version: next.replaced,
            after,
            through: Some(next.after),
        }
    }
}
