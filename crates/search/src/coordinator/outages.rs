//! Tells when to stop reading from the index, from one source or from one file. No I/O.
//!
//! A store that is down would else cost the full patience once for every wave of slices.

use std::collections::{BTreeMap, BTreeSet};

use spoor_model::{FileId, SourceId};

use crate::outcome::{Cause, Outcome};
use crate::piece::Piece;

const MOST_FAILED_IN_A_ROW: usize = 4;

#[derive(Default)]
pub struct Outages {
    /// The slices that have lost a lookup since any did some work.
    of_index: usize,
    /// For each source, the slices that have lost one of its blocks since any read one, and the files of those blocks.
    of_sources: BTreeMap<SourceId, (usize, BTreeSet<FileId>)>,
    given_up: BTreeMap<SourceId, Cause>,
    /// One large file can fill any number of slices, and says nothing of its source.
    given_up_files: BTreeMap<FileId, Cause>,
    /// Slices that look their blocks up themselves do not say which files failed, so nothing may be given up yet.
    doubts_a_source: bool,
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
            let (slices, files) = self.of_sources.entry(source).or_default();
            *slices += 1;
            files.extend(files_tried(source, pieces, outcome));
            if has_read(source, pieces, outcome)
                || *slices < MOST_FAILED_IN_A_ROW
                || self.given_up.contains_key(&source)
            {
                continue;
            }
            let mut is_news = !std::mem::replace(&mut self.doubts_a_source, true);
            if files.len() >= MOST_FAILED_IN_A_ROW {
                is_news |= self.given_up.insert(source, cause.clone()).is_none();
            }
            for file in &*files {
                is_news |= self.given_up_files.insert(*file, cause.clone()).is_none();
            }
            if is_news {
                outage = Some(Outage::SomeSource);
            }
        }
        self.of_sources.retain(|source, _| !has_read(*source, pieces, outcome));
        outage
    }

    pub fn doubts_a_source(&self) -> bool {
        self.doubts_a_source
    }

    /// Why the piece is not worth trying.
    pub fn cause_for(&self, piece: &Piece) -> Option<&Cause> {
        let file = &piece.block()?.info.file;
        self.given_up.get(&file.source).or(self.given_up_files.get(&file.id))
    }
}

/// Those of the source of which the slice has not handed back every block.
fn files_tried(source: SourceId, pieces: &[Piece], outcome: &Outcome) -> impl Iterator<Item = FileId> {
    let mut blocks = BTreeMap::<_, i64>::new();
    for (pieces, change) in [(pieces, 1), (&outcome.next[..], -1)] {
        for file in
            pieces.iter().filter_map(Piece::block).map(|it| &it.info.file).filter(|it| it.source == source)
        {
            *blocks.entry(file.id).or_default() += change;
        }
    }
    blocks.into_iter().filter(|(_, tried)| *tried > 0).map(|(file, _)| file)
}

/// Whether the slice is known to have read a block of the source.
fn has_read(source: SourceId, pieces: &[Piece], outcome: &Outcome) -> bool {
    let among = |pieces: &[Piece]| pieces.iter().filter(|it| it.source() == Some(source)).count();
    let unread = outcome.unread.iter().filter(|it| it.source == Some(source)).count();
    among(pieces) > among(&outcome.next) + unread || outcome.lines.iter().any(|it| it.file.source == source)
}
