//! Evaluates plans: the rarest term of each first, the rest only where blocks remain, and long lists
//! only where they are worth their length.

use std::borrow::Borrow;
use std::mem;

use futures::future::try_join_all;

use super::answers::Answers;
use super::lookup::LongList;
use super::{Scope, SegmentReader};
use crate::key::{Key, Keys, Table};
use crate::lists::postings::Postings;
use crate::terms::need::Lookup;
use crate::{BlockSet, Plan, SegmentError};

/// Up to this many candidates, the block table sorts out sources and files with no extra round trip.
const UNNARROWED_MAX: usize = 256;
/// A search looks up so many at once. More are paced, and time would tell of those that are another source's.
pub const FEW_BLOCKS: usize = 32;
/// Small networks are looked up address by address only if they have so many in all. Otherwise the blocks of their
/// neighbours are read too.
const MEMBER_KEYS_MAX: usize = 2048;

impl SegmentReader {
    /// The blocks that may hold a match: one round trip for an indicator, none for a scan.
    ///
    /// A large set is narrowed to the scope's sources and files here. `blocks` has the last word.
    pub async fn probe(&self, plan: &Plan, scope: &Scope) -> Result<BlockSet, SegmentError> {
        Ok(self.probe_many(std::slice::from_ref(plan), scope).await?.remove(0))
    }

    /// As `probe` for each plan, sharing and coalescing page reads.
    pub async fn probe_many(
        &self,
        plans: &[impl Borrow<Plan>],
        scope: &Scope,
    ) -> Result<Vec<BlockSet>, SegmentError> {
        if self.is_outside(scope) {
            return Ok(vec![BlockSet::default(); plans.len()]);
        }
        let needs = || plans.iter().map(|plan| plan.borrow().need(self.tables.layout.generation));
        let mut answers = Answers::default();
        let mut lookups = Vec::new();
        needs().for_each(|need| need.first_lookups(&mut lookups));
        self.look_up(mem::take(&mut lookups), &mut answers).await?;
        needs().for_each(|need| answers.further_lookups(need, &mut lookups));
        self.look_up(mem::take(&mut lookups), &mut answers).await?;
        loop {
            needs().for_each(|need| answers.lists_worth_reading(need, &mut lookups));
            if lookups.is_empty() {
                break;
            }
            self.complete(mem::take(&mut lookups), &mut answers).await?;
        }

        let every_block = || BlockSet::from(0..self.tables.meta.blocks);
        let mut sets: Vec<BlockSet> =
            needs().map(|need| answers.blocks(need).unwrap_or_else(every_block)).collect();
        self.narrow_if_large(&mut sets, scope).await?;
        Ok(sets)
    }

    pub(super) async fn narrow_if_large(
        &self,
        sets: &mut [BlockSet],
        scope: &Scope,
    ) -> Result<(), SegmentError> {
        let most = if scope.sources.is_some() { FEW_BLOCKS } else { UNNARROWED_MAX };
        if sets.iter().any(|set| set.len() > most) {
            let excluded = self.excluded(scope).await?;
            sets.iter_mut().for_each(|set| *set = set.difference(&excluded));
        }
        Ok(())
    }

    /// One round trip, which gives the short lists and the lengths of the long ones.
    async fn look_up<'a>(
        &self,
        mut lookups: Vec<&'a Lookup>,
        answers: &mut Answers<'a>,
    ) -> Result<(), SegmentError> {
        let mut by_table: [Vec<(Keys, &Lookup)>; Table::COUNT] = Default::default();
        if lookups.iter().map(|lookup| lookup.member_keys()).sum::<usize>() > MEMBER_KEYS_MAX {
            lookups.retain(|lookup| lookup.member_keys() == 0);
        }
        for lookup in lookups.into_iter().filter(|lookup| answers.ask(lookup)) {
            lookup
                .ranges(self.tables.layout.term_keys)
                .into_iter()
                .for_each(|(table, keys)| by_table[table as usize].push((keys, lookup)));
        }
        let reads: Vec<_> = Table::OF_POSTINGS
            .into_iter()
            .map(|table| (table, mem::take(&mut by_table[table as usize])))
            .filter(|(_, wanted)| !wanted.is_empty())
            .map(|(table, wanted)| self.look_up_in(table, wanted))
            .collect();
        try_join_all(reads).await?.into_iter().for_each(|found| answers.absorb(found));
        Ok(())
    }

    async fn look_up_in<'a>(
        &self,
        table: Table,
        wanted: Vec<(Keys, &'a Lookup)>,
    ) -> Result<Answers<'a>, SegmentError> {
        let ranges = wanted.iter().map(|(keys, _)| keys.clone()).collect();
        let (askers, mut answers) = (LookupsByKey::new(wanted), Answers::default());
        let add = |key, postings: &Postings| askers.of(key).for_each(|lookup| answers.add(lookup, postings));
        for list in self.entries(table, ranges, add).await? {
            askers.of(list.key()).for_each(|lookup| answers.add_long(lookup, list.without_lines()));
        }
        Ok(answers)
    }

    /// One round trip, for the long lists of these lookups.
    async fn complete<'a>(
        &self,
        lookups: Vec<&'a Lookup>,
        answers: &mut Answers<'a>,
    ) -> Result<(), SegmentError> {
        let lists = |lookup| answers.take_long(lookup).into_iter().map(move |list| (list, lookup));
        let lists: Vec<(LongList, &Lookup)> = lookups.into_iter().flat_map(lists).collect();
        self.read_lists(lists, |lookup, postings| answers.add(lookup, postings)).await
    }
}

/// Finds the lookups that want a key, among ranges that may overlap.
struct LookupsByKey<'a> {
    /// By first key, each with the greatest last key up to it.
    wanted: Vec<(Keys, &'a Lookup, Key)>,
}

impl<'a> LookupsByKey<'a> {
    fn new(mut wanted: Vec<(Keys, &'a Lookup)>) -> Self {
        wanted.sort_unstable_by_key(|(keys, _)| *keys.start());
        let mut reach = 0;
        let with_reach = |(keys, lookup): (Keys, &'a Lookup)| {
            reach = reach.max(*keys.end());
            (keys, lookup, reach)
        };
        Self { wanted: wanted.into_iter().map(with_reach).collect() }
    }

    fn of(&self, key: Key) -> impl Iterator<Item = &'a Lookup> {
        let started = &self.wanted[..self.wanted.partition_point(|(keys, ..)| *keys.start() <= key)];
        let near = started.iter().rev().take_while(move |(.., reach)| *reach >= key);
        near.filter(move |(keys, ..)| keys.contains(&key)).map(|&(_, lookup, _)| lookup)
    }
}
