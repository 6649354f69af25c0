//! Writes a segment's summaries, from those of its blocks or of the groups of a merge's inputs.

use std::collections::BTreeMap;

use super::collect::BlockSummary;
use super::combine::Grouping;
use super::field::{Bucket, key_of};
use super::group::{Directory, Group, group_bytes};
use super::stored::{Buckets, DIRECTORY_KEY, SummaryWriter};
use crate::BlockSet;
use crate::error::Malformed;
use crate::key::{Key, Table};
use crate::table::{Packer, Share};

const VALUES_OF_A_GROUP: usize = 1024;
const VALUES_OF_A_SOURCE: usize = 4096;
/// With no more than this, the groups are as quick to read as their sums, which are then left out.
const FEW_GROUPS_PER_SOURCE: usize = 4;

/// Writes one range of keys of both tables.
pub struct SummariesWriter {
    to_groups: (Grouping, SummaryWriter),
    to_sources: Option<(Grouping, SummaryWriter)>,
}

impl SummariesWriter {
    /// `members` are in the order in which they may be joined, with each source's together. The segment has `blocks`.
    pub fn new(members: Vec<Group>, blocks: u32, share: &Share) -> Self {
        let log_bytes = group_bytes(members.iter().map(|member| member.log_bytes).sum());
        let (to_groups, groups) = Grouping::new(members, log_bytes, VALUES_OF_A_GROUP);
        let (to_sources, mut sources) = Grouping::new(groups.clone(), u64::MAX, VALUES_OF_A_SOURCE);
        let grouped = BlockSet::union_of(sources.iter_mut().map(|it| std::mem::take(&mut it.blocks)));
        let start = |table, groups| {
            let mut writer = SummaryWriter::new(table, share.clone());
            if share.keys.contains(&DIRECTORY_KEY) {
                let ungrouped = BlockSet::from(0..blocks).difference(&grouped);
                writer.push(DIRECTORY_KEY, &Directory { groups, ungrouped });
            }
            writer
        };
        let are_many = groups.len() > FEW_GROUPS_PER_SOURCE * sources.len();
        Self {
            to_sources: are_many.then(|| (to_sources, start(Table::SourceSummaries, sources))),
            to_groups: (to_groups, start(Table::GroupSummaries, groups)),
        }
    }

    /// Takes rising keys, each with the members' buckets in their order.
    pub fn push(&mut self, key: Key, mut buckets: Buckets, packer: &mut Packer) -> Result<(), Malformed> {
        for (grouping, writer) in [&mut self.to_groups].into_iter().chain(&mut self.to_sources) {
            buckets = grouping.combine(&buckets)?;
            writer.push(key, &buckets);
            packer.pack_if_full(&mut writer.table);
        }
        Ok(())
    }

    pub fn finish(self, packer: &mut Packer) {
        for (_, mut writer) in [self.to_groups].into_iter().chain(self.to_sources) {
            packer.pack(&mut writer.table);
        }
    }
}

/// For a fresh segment, given each of its blocks.
pub fn write_summaries<'a>(
    blocks: impl ExactSizeIterator<Item = (&'a spoor_model::BlockInfo, Option<BlockSummary>)>,
    packer: &mut Packer,
) {
    let (count, mut members, mut by_key) = (blocks.len() as u32, Vec::new(), BTreeMap::<Key, Buckets>::new());
    for ((info, summary), number) in blocks.zip(0..) {
        let Some(BlockSummary { count, fields }) = summary else { continue };
        let member = members.len() as u32;
        for field in fields {
            let buckets = by_key.entry(key_of(&field.name)).or_default();
            match buckets.last_mut() {
                Some((last, own)) if *last == member => own.fields.push(field),
                _ => buckets.push((member, Bucket { fields: vec![field], has_others: false })),
            }
        }
        let (source, log_bytes) = (info.file.source, info.bytes.into());
        members.push(Group {
            source,
            count,
            blocks_end: info.time.to,
            log_bytes,
            blocks: (number..number + 1).into(),
        });
    }
    if members.is_empty() {
        return;
    }
    let mut writer = SummariesWriter::new(members, count, &Share::WHOLE);
    for (key, buckets) in by_key {
        writer.push(key, buckets, packer).expect("counts that never left memory decode");
    }
    writer.finish(packer);
}
