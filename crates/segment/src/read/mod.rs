//! Answers questions about one segment.

mod answers;
mod blocks;
mod lookup;
mod probe;
mod sidecar;
mod sightings;
pub(crate) mod stored;
mod summaries;
mod verify;

pub use blocks::Zone;
use serde::{Deserialize, Serialize};
use spoor_model::{BlockInfo, FileId, SegmentMeta, SourceId, TimeRange};
use spoor_store::Reader;

use crate::SegmentError;
use crate::key::Table;
use crate::table::Tables;

pub use probe::FEW_BLOCKS;
pub use sightings::{End, Sightings};

/// The part of a segment that a query may see.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    pub time: TimeRange,
    /// None for all.
    pub sources: Option<Vec<SourceId>>,
    pub hidden: Vec<FileId>,
}

impl Scope {
    pub const ALL: Self = Self { time: TimeRange::ALL, sources: None, hidden: Vec::new() };

    fn has_source(&self, source: SourceId) -> bool {
        self.sources.as_ref().is_none_or(|sources| sources.contains(&source))
    }

    fn filter(&self) -> impl Fn(&BlockInfo) -> bool {
        let hidden: foldhash::HashSet<FileId> = self.hidden.iter().copied().collect();
        move |block| {
            self.time.overlaps(block.time)
                && self.has_source(block.file.source)
                && !hidden.contains(&block.file.id)
        }
    }
}

/// Making one costs no request.
pub struct SegmentReader {
    pub(crate) tables: Tables,
    has_early_lines: bool,
}

impl SegmentReader {
    pub fn new(reader: Reader, meta: &SegmentMeta) -> Result<Self, SegmentError> {
        Ok(Self { tables: Tables::new(reader, meta)?, has_early_lines: false })
    }

    /// What the index's bytes are spent on. `Blocks` includes the sidecars.
    pub fn bytes_by_table(&self) -> Vec<(String, u64)> {
        let tables = [Table::Blocks].into_iter().chain(Table::OF_POSTINGS).chain(Table::OF_SUMMARIES);
        tables.map(|table| (format!("{table:?}"), self.tables.layout.table_bytes(table))).collect()
    }

    fn is_outside(&self, scope: &Scope) -> bool {
        let meta = &self.tables.meta;
        !scope.time.overlaps(meta.time) || !meta.sources.iter().any(|&source| scope.has_source(source))
    }
}
