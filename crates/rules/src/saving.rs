//! Works out each counting rule's life at a save, and gives a compiled set the lives that were stored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use spoor_model::Seq;
use spoor_query::Expr;

use crate::RuleSet;
use crate::counting::{Measure, stable_hash};
use crate::life::{Life, Lives, Refiltered};
use crate::rule::Body;

/// Where a save of the rules comes among all else.
#[derive(Clone, Copy)]
pub struct SavePoint {
    /// The last commit that is known to be before it.
    pub commit: Seq,
    /// The last batch of matches that is.
    pub batch: u64,
}

/// The same in whatever order terms are written.
fn hash_of_meaning(expr: &Expr) -> u64 {
    fn gather(expr: &Expr, like: &Expr, hashes: &mut BTreeSet<u64>) {
        match (expr, like) {
            (Expr::And(terms), Expr::And(_)) | (Expr::Or(terms), Expr::Or(_)) => {
                terms.iter().for_each(|term| gather(term, like, hashes));
            }
            _ => drop(hashes.insert(hash_of_meaning(expr))),
        }
    }
    match expr {
        Expr::And(_) | Expr::Or(_) => {
            let mut hashes = BTreeSet::new();
            gather(expr, expr, &mut hashes);
            let only = hashes.first().copied().filter(|_| hashes.len() == 1);
            only.unwrap_or_else(|| stable_hash(&(matches!(expr, Expr::And(_)), hashes)))
        }
        Expr::Not(inner) => !hash_of_meaning(inner),
        Expr::Leaf(leaf) => stable_hash(leaf),
    }
}

impl Body {
    pub(crate) fn meaning(&self) -> Option<u64> {
        *self.meaning.get_or_init(|| self.expr.as_ref().map(hash_of_meaning))
    }
}

impl RuleSet {
    /// For a set that has just been compiled.
    pub fn with_lives(mut self, lives: &Lives) -> Self {
        let linked = Arc::make_mut(&mut self.linked);
        for (id, life) in lives {
            let Some(&index) = linked.by_id.get(id).filter(|&&at| linked.links[at].shape.is_some()) else {
                continue;
            };
            let links = &mut linked.links[index];
            let numbers = BTreeMap::from_iter(life.inputs.iter().zip(0..));
            links.inputs.sort_by_key(|&input| numbers.get(&linked.rules[input].info().id));
            (links.shape, links.life) = (Some(life.shape), life.clone());
            for (number, input) in (0..).zip(links.inputs.clone()) {
                let input = &mut linked.links[input];
                let feeds = input.matches.feeds.iter_mut().chain(&mut input.findings.feeds);
                feeds
                    .chain(&mut input.findings.dormant_feeds)
                    .filter(|feed| feed.rule == *id)
                    .for_each(|feed| (feed.shape, feed.input) = (life.shape, number));
            }
        }
        self
    }

    /// Of a set that has just been compiled, if it is saved in the place of `before`.
    pub fn lives_after(&self, before: &Self, save: SavePoint) -> Lives {
        let (mut lives, mut begun) = (Lives::new(), BTreeSet::new());
        for &index in &self.linked.counting_order {
            let (rule, links) = (&self.rules()[index], &self.linked.links[index]);
            let old = before.position(rule);
            let goes_on = |&old: &usize| {
                before.meaning(old) == self.meaning(index)
                    && !links.inputs.iter().any(|input| begun.contains(input))
            };
            let life = match old.filter(goes_on) {
                Some(old) => self.continued(index, (before, old), save),
                None => {
                    begun.insert(index);
                    let mut life = self.life_at(index);
                    if old.is_some() || rule.info().version > 1 {
                        (life.shape, life.is_later) = (stable_hash(&(life.shape, save.commit)), true);
                    }
                    Life { began_after: Some(save.batch), renewed_after: Some(save.commit), ..life }
                }
            };
            lives.insert(rule.info().id.clone(), life);
        }
        lives
    }

    /// The counting rules that `next` would judge otherwise, or whose findings it would put to another use.
    pub fn counting_changed_in(&self, next: &Self) -> BTreeSet<String> {
        let mut changed = BTreeSet::new();
        for &index in self.linked.counting_order.iter().rev() {
            let id = &self.rules()[index].info().id;
            let [old, new] = [self, next].map(|set| {
                let rule = set.get(id)?;
                Some((rule.info().version, set.life(id), set.switches(rule), set.alerts_by_itself(rule)))
            });
            let readers = &self.linked.links[index].findings.feeds;
            if old != new || readers.iter().any(|it| changed.contains(&it.rule)) {
                changed.insert(id.clone());
            }
        }
        changed
    }

    pub fn lives(&self) -> Lives {
        let of = |&index: &usize| (self.rules()[index].info().id.clone(), self.life_at(index));
        self.linked.counting_order.iter().map(of).collect()
    }

    pub(crate) fn life(&self, id: &str) -> Option<&Life> {
        self.linked.by_id.get(id).map(|&index| &self.linked.links[index].life)
    }

    fn life_at(&self, index: usize) -> Life {
        let links = &self.linked.links[index];
        let inputs = links.inputs.iter().map(|&input| self.rules()[input].info().id.clone()).collect();
        Life { shape: links.shape.unwrap_or_default(), inputs, ..links.life.clone() }
    }

    fn continued(&self, index: usize, (before, old): (&Self, usize), save: SavePoint) -> Life {
        let (mut life, rules) = (before.life_at(old), [&before.rules()[old], &self.rules()[index]]);
        let mut may_lack_lines = rules[0].is_enabled() != rules[1].is_enabled();
        let [old_cut, cut] = rules.map(|it| it.body.counting.as_ref().map(|it| (it.span, it.is_threshold())));
        if cut != old_cut {
            life.recut_at = Some(rules[1].info().version);
            // A threshold drops the matches that it has no use for.
            may_lack_lines |= matches!((old_cut, cut), (Some((_, true)), Some((_, false))));
        }
        let hash = self.filtering(index);
        if hash != before.filtering(old) {
            life.refiltered = Some(Refiltered { after: save.batch, hash: hash as u32 });
            may_lack_lines = true;
        }
        Life { renewed_after: may_lack_lines.then_some(save.commit).or(life.renewed_after), ..life }
    }

    /// A hash of what a counting rule matches, counts and groups.
    fn meaning(&self, index: usize) -> Option<u64> {
        let counting = self.rules()[index].body.counting.as_ref()?;
        let of_input = |&input: &usize| {
            let (id, body) = (&self.rules()[input].info().id, &self.rules()[input].body);
            let sources = BTreeSet::from_iter(&body.sources);
            stable_hash(&(id, body.meaning(), &body.logsource, sources, body.counting.is_some()))
        };
        let mut inputs = Vec::from_iter(self.linked.links[index].inputs.iter().map(of_input));
        if counting.measure != Measure::InputsInOrder {
            inputs.sort_unstable();
        }
        Some(stable_hash(&(
            inputs,
            &counting.group_by,
            &counting.aliases,
            counting.measure,
            &counting.fields,
        )))
    }

    /// A hash of all else that decides which lines reach it.
    fn filtering(&self, index: usize) -> u64 {
        let of = |at: usize| {
            let (rule, filters) = (&self.rules()[at], self.linked.links[at].filters.iter());
            let filters = filters.map(|&filter| self.rules()[filter].body.meaning());
            (&rule.info().id, at == index || rule.is_enabled(), BTreeSet::from_iter(filters))
        };
        stable_hash(&BTreeSet::from_iter(self.linked.below(index).into_iter().map(of)))
    }
}
