//! Merges a range of the summaries, one key at a time.

use futures::future::try_join_all;
use spoor_model::SourceId;
use spoor_store::Store;

use super::{OpenInput, upload};
use crate::error::Malformed;
use crate::key::{Key, Table};
use crate::output::Output;
use crate::summary::{Buckets, DIRECTORY_KEY, Directory, Group, SummariesWriter, read_buckets};
use crate::table::{Frame, Scan, Share};
use crate::{BlockSet, SegmentError};

const READ_BYTES: u64 = 1 << 20;

struct Cursor<'a> {
    input: &'a OpenInput,
    directory: Directory,
    /// For each of its groups, the place among those of all inputs. None if it has lost a block.
    members: Vec<Option<u32>>,
    scan: Scan<'a>,
    next: Option<(Frame, bytes::Bytes)>,
}

/// The output has `blocks`. They all become those of `new_source`, if there is one.
pub async fn merge_summaries(
    inputs: &[OpenInput],
    (blocks, new_source): (u32, Option<SourceId>),
    share: Share,
    output: &mut Output,
    store: &Store,
) -> Result<(), SegmentError> {
    let mut cursors = try_join_all(Vec::from_iter(inputs.iter().map(|it| Cursor::open(it, &share)))).await?;
    let mut writer = SummariesWriter::new(number_members(&mut cursors, new_source), blocks, &share);
    loop {
        // One round trip serves all that are running low.
        if cursors.iter_mut().fold(false, |any, cursor| any | cursor.must_read()) {
            try_join_all(Vec::from_iter(cursors.iter_mut().map(|it| it.scan.fill(READ_BYTES)))).await?;
            continue;
        }
        let Some(key) = cursors.iter().filter_map(Cursor::key).min() else { break };
        let mut buckets = Vec::new();
        for cursor in &mut cursors {
            buckets.extend(cursor.take(key).map_err(|it| it.of(cursor.input.tables.meta.id))?);
        }
        if !buckets.is_empty() {
            buckets.sort_unstable_by_key(|(member, _)| *member);
            writer.push(key, buckets, output.packer()).map_err(|it| SegmentError::Write(it.0.into()))?;
            upload(store, output.take_objects()).await?;
            tokio::task::consume_budget().await;
        }
    }
    writer.finish(output.packer());
    Ok(())
}

/// The groups that keep all their blocks, by source and time, with the output's numbers for those.
fn number_members(cursors: &mut [Cursor<'_>], new_source: Option<SourceId>) -> Vec<Group> {
    let mut kept = Vec::new();
    for Cursor { input, directory, members, .. } in cursors {
        for (group, member) in directory.groups.iter().zip(members) {
            let runs = group.blocks.runs().into_iter().map(|run| input.renumbering.whole_run(run));
            if let Some(runs) = runs.collect::<Option<Vec<_>>>() {
                let source = new_source.unwrap_or(group.source);
                kept.push((Group { source, blocks: BlockSet::of_runs(runs), ..*group }, member));
            }
        }
    }
    kept.sort_by_key(|(group, _)| (group.source, group.count.time.to));
    let number = |((group, member), number): ((Group, &mut Option<u32>), u32)| {
        *member = Some(number);
        group
    };
    kept.into_iter().zip(0..).map(number).collect()
}

impl<'a> Cursor<'a> {
    async fn open(input: &'a OpenInput, share: &Share) -> Result<Self, SegmentError> {
        let (directory, _) = input.tables.summaries(Table::GroupSummaries, None).await?;
        let scan = input.tables.scan(Table::GroupSummaries, share.keys.clone());
        Ok(Self { input, members: vec![None; directory.groups.len()], directory, scan, next: None })
    }

    fn must_read(&mut self) -> bool {
        self.next = self.next.take().or_else(|| self.scan.pop());
        self.next.is_none() && !self.scan.has_ended()
    }

    fn key(&self) -> Option<Key> {
        self.next.as_ref().map(|(frame, _)| *frame.keys.start())
    }

    /// With the output's numbers for members and blocks.
    fn take(&mut self, key: Key) -> Result<Buckets, Malformed> {
        let own = self.next.take_if(|(frame, _)| *frame.keys.start() == key);
        let Some((frame, heap)) = own.filter(|_| key != DIRECTORY_KEY) else { return Ok(Vec::new()) };
        let buckets = read_buckets(&frame, &heap, &self.directory)?.into_iter();
        let mut kept = Vec::from_iter(buckets.filter_map(|(at, it)| Some((self.members[at as usize]?, it))));
        let counts = kept.iter_mut().flat_map(|(_, it)| &mut it.fields).flat_map(|field| &mut field.counts);
        for block in counts.flat_map(|counts| &mut counts.uncounted) {
            *block =
                self.input.renumbering.new_number(*block).ok_or(Malformed("a block is not its group's"))?;
        }
        Ok(kept)
    }
}
