//! Adds summaries up: blocks to groups, groups to larger ones, and groups to their sources.
//!
//! Whatever does not fit is left out in a way that a query can tell, so that it reads those blocks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use spoor_model::TimeRange;
use spoor_query::{FieldCounts, LineCount, ValueCount};

use super::field::{Bucket, Counts, FieldSummary, are_few};
use super::group::{Group, runs_within};
use crate::error::Malformed;

/// Some logs use IDs as keys, and have no end of names.
const FIELDS_OF_A_BUCKET: usize = 8;
/// A bucket's fields together get this much for each value that one of them may have.
const BYTES_PER_VALUE: usize = 64;

/// How some groups, its *members*, make up larger ones.
pub struct Grouping {
    members: Vec<Group>,
    unions: Vec<Union>,
    values_max: usize,
}

struct Union {
    /// Just after its last member. It starts where the one before ends.
    end: u32,
    lines: u64,
    blocks: usize,
    /// Its members, the one with the earliest line first, and the one with the latest.
    earliest: Vec<u32>,
    latest: Vec<u32>,
}

impl Grouping {
    /// Joins neighbours of one source as far as `log_bytes`. Also gives the groups that this makes.
    pub fn new(members: Vec<Group>, log_bytes: u64, values_max: usize) -> (Self, Vec<Group>) {
        let (mut unions, mut groups) = (Vec::<Union>::new(), Vec::new());
        for run in runs_within(&members, log_bytes) {
            let (group, start) = (Group::union_of(run), unions.last().map_or(0, |it| it.end));
            let end = start + run.len() as u32;
            let [mut earliest, mut latest] = [(); 2].map(|()| Vec::from_iter(start..end));
            earliest.sort_by_key(|&at| members[at as usize].count.time.from);
            latest.sort_by_key(|&at| Reverse(members[at as usize].count.time.to));
            unions.push(Union {
                end,
                lines: group.count.lines,
                blocks: group.blocks.len(),
                earliest,
                latest,
            });
            groups.push(group);
        }
        (Self { members, unions, values_max }, groups)
    }

    /// From the members' buckets of one key, in their order, to those of the larger groups.
    pub fn combine(&self, buckets: &[(u32, Bucket)]) -> Result<Vec<(u32, Bucket)>, Malformed> {
        let (mut rest, mut combined) = (buckets, Vec::new());
        while let Some((first, _)) = rest.first() {
            let at = self.unions.partition_point(|union| union.end <= *first);
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|(member, _)| *member < self.unions[at].end));
            combined.push((at as u32, self.combine_buckets(&self.unions[at], own)?));
        }
        Ok(combined)
    }

    fn combine_buckets(&self, union: &Union, buckets: &[(u32, Bucket)]) -> Result<Bucket, Malformed> {
        let mut by_name: BTreeMap<Vec<u8>, Vec<(u32, &FieldSummary)>> = BTreeMap::new();
        for (member, field) in buckets.iter().flat_map(|(at, it)| it.fields.iter().map(move |it| (*at, it))) {
            by_name.entry(field.name.to_ascii_lowercase()).or_default().push((member, field));
        }
        let lines = |parts: &[(u32, &FieldSummary)]| parts.iter().map(|(_, field)| field.lines).sum::<u64>();
        let mut commonest = Vec::from_iter(by_name.into_values());
        commonest.sort_by_cached_key(|parts| Reverse(lines(parts)));

        let crowded =
            Vec::from_iter(buckets.iter().filter(|(_, it)| it.has_others).map(|(member, _)| *member));
        let has_others = commonest.len() > FIELDS_OF_A_BUCKET || !crowded.is_empty();
        let (mut fields, mut room) = (Vec::new(), self.values_max * BYTES_PER_VALUE);
        for parts in commonest.iter().take(FIELDS_OF_A_BUCKET) {
            let counts = self.combine_counts(union, parts, &crowded)?.filter(|it| it.bytes() <= room);
            room -= counts.as_ref().map_or(0, Counts::bytes);
            let spellings = parts.iter().map(|(_, it)| (!it.is_listed, &it.name));
            let (is_unlisted, name) = spellings.min().expect("one has the name");
            let (name, is_listed) = (name.clone(), !is_unlisted);
            fields.push(FieldSummary { name, lines: lines(parts), is_listed, counts });
        }
        Ok(Bucket { fields, has_others })
    }

    /// `parts` are of the members that name the field. The `crowded` ones may have it without saying so.
    fn combine_counts(
        &self,
        union: &Union,
        parts: &[(u32, &FieldSummary)],
        crowded: &[u32],
    ) -> Result<Option<Counts>, Malformed> {
        let unknown = crowded.iter().map(|member| (*member, None));
        let holders =
            BTreeMap::from_iter(unknown.chain(parts.iter().map(|(at, it)| (*at, it.counts.as_ref()))));
        let mut uncounted = Vec::new();
        for (member, counts) in &holders {
            match counts {
                Some(counts) => uncounted.extend(&counts.uncounted),
                None => uncounted.extend(self.members[*member as usize].blocks.iter()),
            }
            // Counts that save less than half of a scan are not worth their room.
            if uncounted.len() > self.values_max.min(union.blocks / 2) {
                return Ok(None);
            }
        }
        let lines = parts.iter().map(|(_, field)| field.lines).sum();
        let others = self.lines_outside(union, &holders);
        let (mut all, mut lacking) = (others, others);
        let mut values = IndexMap::<&[u8], ValueCount<'_>, RandomState>::default();
        for counts in holders.values().flatten() {
            let counts = counts.unpack()?;
            all += counts.all;
            lacking += counts.lacking;
            for value in counts.values {
                let sum = values.entry(value.text).or_insert(ValueCount { count: LineCount::NONE, ..value });
                sum.count += value.count;
                sum.is_quoted |= value.is_quoted;
            }
            if !are_few(values.len(), lines, self.values_max) {
                return Ok(None);
            }
        }
        Ok(Some(Counts::new(
            &FieldCounts { all, lacking, values: values.into_values().collect() },
            uncounted,
        )))
    }

    /// Those of the union's other members. It takes no step for each of them, since most names are in few.
    fn lines_outside<T>(&self, union: &Union, holders: &BTreeMap<u32, T>) -> LineCount {
        let count = |member: &u32| self.members[*member as usize].count;
        let first_other = |order: &[u32]| {
            order
                .iter()
                .find(|member| !holders.contains_key(member))
                .map_or(TimeRange::EMPTY, |it| count(it).time)
        };
        LineCount {
            lines: union.lines - holders.keys().map(|member| count(member).lines).sum::<u64>(),
            time: first_other(&union.earliest).hull(first_other(&union.latest)),
        }
    }
}
