//! What indexing learns about a file, block by block.

use std::collections::{BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use spoor_alerts::{Claim, OldMatches};
use spoor_catalog::LineTimes;
use spoor_model::TimeRange;
use spoor_records::{Forms, RawRecord, Record};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::doubts::Doubts;
use crate::pipeline::identity::{Print, RecordSum};

/// What a block has shown about its file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Findings {
    pub doubts: Doubts,
    /// Of the records that state their own time.
    pub stated: TimeRange,
    /// Of those that expire by their own time, and not with their file.
    pub expiring: TimeRange,
    /// Of those that name no zone.
    pub unzoned: TimeRange,
    /// Of those that are new and live. A part that another node has read is of a new file, so all its records count.
    #[serde(skip, default = "LineTimes::all")]
    pub arrived: LineTimes,
    pub asides: u64,
    pub bytes_left_out: u64,
    pub sum: RecordSum,
    pub matched: BTreeSet<u32>,
    /// Each with its line's number. A file with no past has none.
    #[serde(skip)]
    pub claims: Vec<(Claim, u64)>,
    /// The print of a line that makes each.
    #[serde(skip)]
    pub claimants: HashMap<Claim, Print>,
    #[serde(skip)]
    pub old_matches: OldMatches,
    /// Sums of a hash of each record's place and format: of all, and of those that had been judged.
    pub cut: u64,
    pub old_cut: u64,
    /// That hash for the judged beginning of a record that has gone on since.
    pub begun_cut: u64,
    pub forms: Forms,
}

impl Default for Findings {
    fn default() -> Self {
        Self {
            doubts: Doubts::default(),
            stated: TimeRange::EMPTY,
            expiring: TimeRange::EMPTY,
            unzoned: TimeRange::EMPTY,
            forms: Forms::default(),
            arrived: LineTimes::default(),
            asides: 0,
            bytes_left_out: 0,
            sum: RecordSum::default(),
            matched: BTreeSet::new(),
            claims: Vec::new(),
            claimants: HashMap::new(),
            old_matches: OldMatches::default(),
            cut: 0,
            old_cut: 0,
            begun_cut: 0,
        }
    }
}

impl Findings {
    /// Whether the part that had been judged has the records that it had. Its half last line may have been one.
    pub fn was_cut_as(&self, cut: u64) -> bool {
        cut == self.old_cut || cut == self.old_cut.wrapping_add(self.begun_cut)
    }

    pub fn claim(&mut self, claim: Claim, raw: RawRecord<'_>, record: &Record<'_>) {
        self.claims.push((claim, raw.number));
        self.claimants.entry(claim).or_insert_with(|| Print::of(record, raw.bytes));
    }

    pub fn add(&mut self, more: Self) {
        self.doubts.add(more.doubts);
        self.stated = self.stated.hull(more.stated);
        self.expiring = self.expiring.hull(more.expiring);
        self.unzoned = self.unzoned.hull(more.unzoned);
        more.arrived.ranges().for_each(|time| self.arrived.add(time));
        self.forms.0 |= more.forms.0;
        self.asides += more.asides;
        self.bytes_left_out += more.bytes_left_out;
        self.sum = self.sum.plus(more.sum);
        self.begun_cut = self.begun_cut.wrapping_add(more.begun_cut);
        self.matched.extend(more.matched);
        self.claims.extend(more.claims);
        self.claimants.extend(more.claimants);
        self.old_matches.add(&more.old_matches);
        (self.cut, self.old_cut) = (self.cut.wrapping_add(more.cut), self.old_cut.wrapping_add(more.old_cut));
    }
}

pub(crate) fn cut_of(format: &str, end: u64, length: usize) -> u64 {
    xxh3_64_with_seed(format.as_bytes(), end.rotate_left(32) ^ length as u64)
}
