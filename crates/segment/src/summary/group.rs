//! Which blocks share a summary.

use serde::{Deserialize, Serialize};
use spoor_model::{SourceId, TimeRange, Timestamp};
use spoor_query::LineCount;

use crate::BlockSet;

const MIB: u64 = 1 << 20;
/// A summary of JSON takes up to 200 KB, nearly whatever its lines.
const GROUP_BYTES_MIN: u64 = 64 * MIB;

/// Blocks of one source that are near each other in time, or all of the source's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub source: SourceId,
    pub count: LineCount,
    /// Where the last of its blocks' times ends. That is after its lines' if some expire only with their file.
    pub blocks_end: Timestamp,
    pub log_bytes: u64,
    /// Not stored for a whole source.
    #[serde(with = "runs")]
    pub blocks: BlockSet,
}

/// The first entry of a table of summaries. The others name groups by their places in it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Directory {
    pub groups: Vec<Group>,
    /// The blocks that are in none.
    #[serde(with = "runs")]
    pub ungrouped: BlockSet,
}

impl Group {
    /// By the times of its blocks, as a scan would judge them.
    pub fn may_have_lines_in(&self, time: TimeRange) -> bool {
        self.count.lines > 0 && time.overlaps(TimeRange { to: self.blocks_end, ..self.count.time })
    }

    pub fn union_of(members: &[Self]) -> Self {
        let mut count = LineCount::NONE;
        members.iter().for_each(|member| count += member.count);
        Self {
            source: members[0].source,
            count,
            blocks_end: members.iter().fold(Timestamp::MIN, |end, member| end.max(member.blocks_end)),
            log_bytes: members.iter().map(|member| member.log_bytes).sum(),
            blocks: BlockSet::union_of(members.iter().map(|member| member.blocks.clone())),
        }
    }
}

/// The size of a segment's groups. Smaller ones take more room, and larger ones leave more to read where a time range
/// or a replaced file cuts one. So n MiB of logs get about √n.
pub fn group_bytes(log_bytes: u64) -> u64 {
    ((log_bytes / MIB).isqrt() * MIB).max(GROUP_BYTES_MIN)
}

/// Cuts the members into runs of one source, each of at most this size unless it has only one.
pub fn runs_within(mut members: &[Group], log_bytes: u64) -> Vec<&[Group]> {
    let mut runs = Vec::new();
    while let [first, others @ ..] = members {
        let mut bytes = first.log_bytes;
        let fits = |member: &&Group| {
            bytes = bytes.saturating_add(member.log_bytes);
            member.source == first.source && bytes <= log_bytes
        };
        let run;
        (run, members) = members.split_at(1 + others.iter().take_while(fits).count());
        runs.push(run);
    }
    runs
}

/// A set as the gap before each run of blocks and its length.
mod runs {
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::BlockSet;

    pub fn serialize<S: Serializer>(blocks: &BlockSet, serializer: S) -> Result<S::Ok, S::Error> {
        let mut end = 0;
        let step =
            |run: std::ops::Range<u32>| (run.start - std::mem::replace(&mut end, run.end), run.len() as u32);
        serializer.collect_seq(blocks.runs().into_iter().map(step))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<BlockSet, D::Error> {
        let mut end = 0u32;
        let run = |(gap, length): (u32, u32)| {
            let start = end.saturating_add(gap);
            end = start.saturating_add(length);
            start..end
        };
        Ok(BlockSet::of_runs(Vec::deserialize(input)?.into_iter().map(run)))
    }
}
