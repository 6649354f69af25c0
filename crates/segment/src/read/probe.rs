//! Evaluates plans: the rarest term of each first, and the rest only where many blocks remain.

use std::borrow::Cow;

use foldhash::HashMap;
use futures::future::try_join_all;
use spoor_query::text::Network;

use super::{Scope, SegmentReader};
use crate::codec::postings::Postings;
use crate::plan::{Lookup, Need};
use crate::table::{Key, Keys, Table};
use crate::terms::addresses::{key_address, network_ranges};
use crate::{BlockSet, Plan, SegmentError};

/// Up to this many candidates, the block table sorts out sources and files with no extra round trip.
const UNNARROWED_MAX: usize = 256;

type Answers<'a> = HashMap<&'a Lookup, BlockSet>;

impl SegmentReader {
    /// The blocks that may hold a match: one round trip for an indicator, none for a scan.
    ///
    /// A large set is narrowed to the scope's sources and files here. `blocks` has the last word.
    pub async fn probe(&self, plan: &Plan, scope: &Scope) -> Result<BlockSet, SegmentError> {
        Ok(self.probe_many(std::slice::from_ref(plan), scope).await?.remove(0))
    }

    /// As `probe` for each plan, sharing and coalescing page reads.
    pub async fn probe_many(&self, plans: &[Plan], scope: &Scope) -> Result<Vec<BlockSet>, SegmentError> {
        if self.is_outside(scope) {
            return Ok(vec![BlockSet::default(); plans.len()]);
        }
        let mut answers = Answers::default();
        let mut sets = vec![None; plans.len()];
        for rarest_only in [true, false] {
            let open = |&at: &usize| sets[at].as_ref().is_none_or(|set: &BlockSet| set.len() > plans[at].few);
            let open: Vec<usize> = (0..plans.len()).filter(open).collect();
            let mut lookups = Vec::new();
            open.iter().for_each(|&at| plans[at].need.lookups(rarest_only, &mut lookups));
            lookups.retain(|lookup| {
                !answers.contains_key(lookup) && answers.insert(lookup, BlockSet::default()).is_none()
            });
            self.look_up(lookups, &mut answers).await?;
            open.iter().for_each(|&at| sets[at] = evaluate(&plans[at].need, &answers).map(Cow::into_owned));
        }

        let every_block = || BlockSet::from(0..self.tables.meta.blocks);
        let mut sets: Vec<BlockSet> = sets.into_iter().map(|set| set.unwrap_or_else(every_block)).collect();
        if sets.iter().any(|set| set.len() > UNNARROWED_MAX) {
            let excluded = self.excluded(scope).await?;
            sets.iter_mut().for_each(|set| *set = set.difference(&excluded));
        }
        Ok(sets)
    }

    async fn look_up<'a>(
        &self,
        lookups: Vec<&'a Lookup>,
        answers: &mut Answers<'a>,
    ) -> Result<(), SegmentError> {
        let mut by_table: [Vec<Wanted<'a>>; Table::COUNT] = Default::default();
        for lookup in lookups {
            let mut want =
                |table: Table, keys, network| by_table[table as usize].push(Wanted { keys, lookup, network });
            match *lookup {
                Lookup::Terms(first, last) => want(Table::Terms, first.into()..=last.into(), None),
                Lookup::Numbers(first, last) => want(Table::Numbers, first..=last, None),
                Lookup::Network(network) => {
                    network_ranges(network)
                        .into_iter()
                        .for_each(|(table, keys)| want(table, keys, Some(network)));
                }
            }
        }
        let reads = Table::OF_POSTINGS
            .map(|table| self.look_up_in(table, std::mem::take(&mut by_table[table as usize])));
        for (lookup, blocks) in try_join_all(reads).await?.into_iter().flatten() {
            let answer = answers.entry(lookup).or_default();
            *answer = if answer.is_empty() { blocks } else { answer.union(&blocks) };
        }
        Ok(())
    }

    async fn look_up_in<'a>(
        &self,
        table: Table,
        wanted: Vec<Wanted<'a>>,
    ) -> Result<Answers<'a>, SegmentError> {
        let ranges = wanted.iter().map(|wanted| wanted.keys.clone()).collect();
        let askers = Askers::new(table, wanted);
        let mut answers = Answers::default();
        let add = |key, postings: &Postings| {
            for lookup in askers.of(key) {
                answers.entry(lookup).or_default().extend(postings.blocks.iter().copied());
            }
        };
        self.postings(table, ranges, |key| askers.of(key).next().is_some(), add).await?;
        Ok(answers)
    }
}

struct Wanted<'a> {
    keys: Keys,
    lookup: &'a Lookup,
    /// The keys may hold addresses outside it.
    network: Option<Network>,
}

/// Finds the lookups that want a key, among ranges that may overlap.
struct Askers<'a> {
    table: Table,
    /// By first key, each with the greatest last key up to it.
    wanted: Vec<(Wanted<'a>, Key)>,
}

impl<'a> Askers<'a> {
    fn new(table: Table, mut wanted: Vec<Wanted<'a>>) -> Self {
        wanted.sort_unstable_by_key(|wanted| *wanted.keys.start());
        let mut reach = 0;
        let with_reach = |wanted: Wanted<'a>| {
            reach = reach.max(*wanted.keys.end());
            (wanted, reach)
        };
        Self { table, wanted: wanted.into_iter().map(with_reach).collect() }
    }

    fn of(&self, key: Key) -> impl Iterator<Item = &'a Lookup> {
        let started = &self.wanted[..self.wanted.partition_point(|(wanted, _)| *wanted.keys.start() <= key)];
        let near = started.iter().rev().take_while(move |(_, reach)| *reach >= key).map(|(wanted, _)| wanted);
        let in_network = move |network: Network| network.contains(key_address(self.table, key));
        near.filter(move |wanted| wanted.keys.contains(&key) && wanted.network.is_none_or(in_network))
            .map(|wanted| wanted.lookup)
    }
}

/// None for every block, which is also what a lookup that has not been made stands for.
fn evaluate<'a>(need: &Need, answers: &'a Answers<'_>) -> Option<Cow<'a, BlockSet>> {
    match need {
        Need::Anything => None,
        Need::Lookup(lookup, _) => answers.get(lookup).map(Cow::Borrowed),
        Need::All(needs) => needs
            .iter()
            .filter_map(|need| evaluate(need, answers))
            .reduce(|a, b| Cow::Owned(a.intersection(&b))),
        Need::Any(needs) => {
            let sets: Option<Vec<BlockSet>> =
                needs.iter().map(|need| evaluate(need, answers).map(Cow::into_owned)).collect();
            sets.map(|sets| Cow::Owned(BlockSet::union_of(sets)))
        }
    }
}
