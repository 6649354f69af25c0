//! What the catalog keeps of a batch after its summary, since that outlasts the batch's object and that object's date.
//! Nodes of format 4 neither write nor read it.

use serde::{Deserialize, Serialize};
use spoor_catalog::RecordedBatch;
use spoor_model::{AlertId, Timestamp};

use super::{Batch, Section, SummaryEntry};
use crate::error::Result;
use crate::stored::{Trailing, decode, unpack};

/// A storm's IDs would hold up every commit behind them.
const IDS_MAX: u64 = 1_024;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Appendix {
    /// By the store's clock.
    pub written_at: Option<Timestamp>,
    /// By section, those of its alerts.
    pub ids: Vec<Vec<AlertId>>,
}

impl Appendix {
    pub fn of(batch: &RecordedBatch) -> Result<Self> {
        if batch.is_expired() {
            return Ok(Self::default());
        }
        let (_, Trailing(appendix)): (Vec<SummaryEntry>, _) = decode(&batch.meta.summary)?;
        Ok(appendix)
    }
}

impl Batch {
    /// Call it last.
    pub fn with_appendix(mut self, store_time: Option<Timestamp>) -> Result<Self> {
        let (mut frames, mut ids) = (self.bytes.clone(), Vec::new());
        if (1..=IDS_MAX).contains(&self.meta.alerts) {
            for listed in decode::<Vec<SummaryEntry>>(&self.meta.summary)? {
                let frame = frames.split_to(listed.bytes as usize);
                let entries =
                    if listed.label.alerts { unpack::<Section>(&frame)?.entries } else { Vec::new() };
                ids.push(entries.iter().map(|entry| entry.id).collect());
            }
        }
        let appendix = Appendix { written_at: store_time, ids };
        self.meta.summary =
            postcard::to_extend(&appendix, self.meta.summary).expect("plain data always encodes");
        Ok(self)
    }
}
