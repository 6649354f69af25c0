//! Keeps the parts of a census from overlapping, though two nodes may briefly both take it.

use serde::{Deserialize, Serialize};
use spoor_model::{Seq, SourceId};

use super::{Draft, Stop};
use crate::codec;
use crate::state::Refusal;
use crate::state::census::CensusPart;
use crate::state::rows::census_key;

#[derive(Default, Serialize, Deserialize)]
struct LastWrite {
    taker: u64,
    seq: Seq,
    /// The last by any other taker.
    by_another: Seq,
}

impl Draft<'_> {
    pub(super) fn add_to_census(
        &mut self,
        source: SourceId,
        (taker, as_of): (u64, Seq),
        parts: &[CensusPart],
    ) -> Result<(), Stop> {
        // No part ends with the empty key.
        let key = census_key(self.source(source)?.source.id, Some(""));
        let row = self.read(std::slice::from_ref(&key))?[0];
        let last: LastWrite = row.map(|it| codec::decode(it)).transpose()?.unwrap_or_default();
        let by_another = if last.taker == taker { last.by_another } else { last.seq };
        if by_another > as_of {
            return Err(Refusal::SourceChanged(source).into());
        }
        self.write(key, Some(codec::encode(&LastWrite { taker, seq: self.seq, by_another })));
        parts.iter().for_each(|part| self.write(part.key(source), Some(codec::encode(part))));
        Ok(())
    }
}
