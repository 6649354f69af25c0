//! Tells when to stop reading from the index, or from one source. No I/O.
//!
//! A store that is down would else cost the full patience once for every wave of slices.

use std::collections::BTreeMap;

use spoor_model::SourceId;

use crate::outcome::{Cause, Outcome};
use crate::piece::Piece;

const MOST_FAILED_IN_A_ROW: usize = 4;

#[derive(Default)]
pub struct Outages {
    /// The slices that have lost a lookup since any did some work.
    of_index: usize,
    /// For each source, the slices that have lost one of its blocks since any read one.
    of_sources: BTreeMap<SourceId, usize>,
    given_up: BTreeMap<SourceId, Cause>,
}

/// What a slice has shown to be hopeless.
pub enum Outage {
    Index(Cause),
    SomeSource,
}

impl Outages {
    pub fn note(&mut self, pieces: &[Piece], outcome: &Outcome) -> Option<Outage> {
        let lost = outcome.unread.iter().filter(|it| it.cause.is_outage());
        let mut lost = BTreeMap::from_iter(lost.map(|it| (it.source, &it.cause)));
        let of_index = lost.remove(&None);
        if outcome.done.segments + outcome.done.blocks > 0 || !outcome.routed.is_empty() {
            self.of_index = 0;
        } else if let Some(cause) = of_index {
            self.of_index += 1;
            if self.of_index >= MOST_FAILED_IN_A_ROW {
                return Some(Outage::Index(cause.clone()));
            }
        }
        if lost.is_empty() && self.of_sources.is_empty() {
            return None;
        }
        let mut outage = None;
        for (source, cause) in lost.into_iter().filter_map(|(source, cause)| Some((source?, cause))) {
            *self.of_sources.entry(source).or_default() += 1;
            if has_read(source, pieces, outcome) {
                continue;
            }
            if self.of_sources[&source] >= MOST_FAILED_IN_A_ROW && !self.given_up.contains_key(&source) {
                self.given_up.insert(source, cause.clone());
                outage = Some(Outage::SomeSource);
            }
        }
        self.of_sources.retain(|source, _| !has_read(*source, pieces, outcome));
        outage
    }

    pub fn has_given_up_a_source(&self) -> bool {
        !self.given_up.is_empty()
    }

    /// Why the piece is not worth trying.
    pub fn cause_for(&self, piece: &Piece) -> Option<&Cause> {
        self.given_up.get(&piece.source()?)
    }
}

/// Whether the slice is known to have read a block of the source.
fn has_read(source: SourceId, pieces: &[Piece], outcome: &Outcome) -> bool {
    let among = |pieces: &[Piece]| pieces.iter().filter(|it| it.source() == Some(source)).count();
    let unread = outcome.unread.iter().filter(|it| it.source == Some(source)).count();
    among(pieces) > among(&outcome.next) + unread || outcome.lines.iter().any(|it| it.file.source == source)
}
