//! What was guessed or given up on in reading a file's records, which the user must be told.

use serde::{Deserialize, Serialize};
use spoor_catalog::Undecoded;
use spoor_records::{FileSummary, Record, TimeDoubt};

/// The warnings of earlier releases have these words too.
pub(crate) const ENDS_IN_LIST: &str = "it ends inside a list of records";
pub(crate) const ENDS_IN_RECORD: &str = "it ends inside a record";

pub(crate) fn broken_end(summary: &FileSummary) -> Option<String> {
    let in_record = summary.ends_in_record.then_some(ENDS_IN_RECORD);
    summary.ends_in_list.then_some(ENDS_IN_LIST).or(in_record).map(String::from)
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Doubts {
    pub guessed_times: u64,
    /// Those of them that are dates in prose, which format 4 took as sure.
    pub in_prose: u64,
    pub without_fields: u64,
    /// The number of the last record, whether it lacks its fields, and whether its time is a guess.
    last: (u64, bool, bool),
    past_limits: u64,
    #[serde(skip)]
    zone: Option<TimeDoubt>,
}

impl Doubts {
    #[inline]
    pub fn note(&mut self, record: &Record<'_>) {
        if record.is_aside() {
            return;
        }
        if let Some(doubt) = record.time_doubt() {
            self.guessed_times += 1;
            self.in_prose += u64::from(doubt == TimeDoubt::InProse);
            if doubt != TimeDoubt::FromFile {
                self.zone = Some(doubt);
            }
        }
        let lacks_fields = record.lacks_fields();
        self.without_fields += u64::from(lacks_fields);
        self.last = self.last.max((record.number(), lacks_fields, record.time_doubt().is_some()));
        self.past_limits += u64::from(record.is_past_limits());
    }

    pub fn add(&mut self, more: Self) {
        self.guessed_times += more.guessed_times;
        self.in_prose += more.in_prose;
        self.without_fields += more.without_fields;
        self.last = self.last.max(more.last);
        self.past_limits += more.past_limits;
        self.zone = self.zone.max(more.zone);
    }

    /// A record that the file's end breaks off is a gap, and no setting would give it its fields or its time.
    pub fn of_whole_records(mut self, is_cut: bool) -> Self {
        let (number, lacks_fields, is_guessed) = self.last;
        if is_cut {
            self.without_fields -= u64::from(lacks_fields);
            // If others are guessed too, all of them may be, which the count must go on showing.
            self.guessed_times -= u64::from(is_guessed && self.guessed_times == 1 && number > 1);
        }
        self
    }

    pub fn about_zone(&self) -> Option<String> {
        self.zone.map(|doubt| doubt.to_string())
    }

    /// The records that may say more than can be found.
    pub fn read_in_part(&self, summary: &FileSummary) -> u64 {
        (self.past_limits + summary.garbled_records + u64::from(summary.ends_in_list)).min(summary.records)
    }

    pub fn undecoded(&self, summary: &FileSummary) -> Undecoded {
        if summary.may_hide_lines {
            Undecoded::Lines
        } else if self.past_limits > 0 {
            Undecoded::Values
        } else if summary.garbled_records > 0 {
            Undecoded::BeyondAscii
        } else {
            Undecoded::Nothing
        }
    }

    /// Goes on from what reading the file had to say.
    pub fn warning(&self, summary: &FileSummary) -> Option<String> {
        let of_reading = summary.warning.clone();
        let zone = self.about_zone();
        let Self { guessed_times, without_fields, .. } = self;
        let times = (*guessed_times > 0)
            .then(|| format!("{guessed_times} of its records have a guessed time; set the source's time_field or time_format"));
        let fields = (*without_fields > 0).then(|| {
            format!(
                "{without_fields} of its records are malformed or in no known format, so they have no fields"
            )
        });
        let unexplained =
            [zone.is_none().then_some(times).flatten(), fields].map(|it| it.filter(|_| of_reading.is_none()));
        let (past_limits, garbled) = (self.past_limits, summary.garbled_records);
        let in_part = [
            (past_limits > 0).then(|| format!("{past_limits} of its records are encoded past the limits of decoding")),
            (garbled > 0).then(|| {
                format!(
                    "{garbled} of its records hold binary data, or text in another encoding than the file starts in; \
                     if it is all in one other encoding, set the source's encoding"
                )
            }),
            broken_end(summary),
        ];
        let all: Vec<_> =
            [of_reading, zone].into_iter().chain(unexplained).chain(in_part).flatten().collect();
        (!all.is_empty()).then(|| all.join(". "))
    }
}
