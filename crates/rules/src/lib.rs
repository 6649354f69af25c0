//! Compiles detection rules and matches them against records. Nothing here opens a file or a socket.
//!
//! [`load`] reads rules, a [`RuleSet`] links them, a [`Detector`] finds each record's matches and a
//! [`Correlator`] turns the matches of counting rules into alerts.

mod correlator;
mod counting;
mod detector;
mod engine;
mod first_seen;
mod id;
mod life;
mod link;
mod notifying;
mod overlay;
mod recorded_tally;
mod routing;
mod rule;
mod samples;
mod saving;
mod schedule;
mod searched_row;
mod set;
mod shared_engines;
mod sigma;
mod size;
mod trends;
mod trial;
mod yaml;

pub use correlator::{
    Appendix, Changes, Correlator, CountedAlert, DamagedPage, Debt, Expired, Family, GRACE, HashRange,
    Horizon, Limits, Line, LinePlace, Observed, OlderSearch, PageRead, Passage, RecordedWindow, Recording,
    Recovery, ShardedRule, SourceLag, Unstored, Verdict, Window,
};
pub use counting::{Rereading, SomeReadings, Tally};
pub use detector::{Detector, Match};
pub use first_seen::{Burst, Bursts, Candidate, Combination, CombinationKey, FirstSeen};
pub use id::{alert_id, first_sighting_id, in_generation, line_id, nth_id, row_id};
pub use life::Lives;
pub use notifying::{AlertGroup, Guidance};
pub use recorded_tally::{RecordedTally, TallyReader};
pub use rule::{EXCEPTION_PREFIX, Refusal, Rule, RuleKind, load, load_over, load_within, most_results};
pub use samples::Checked;
pub use saving::SavePoint;
pub use schedule::{EVERY_SOURCE, Schedule};
pub use searched_row::{FoundLine, SearchedRow};
pub use set::RuleSet;
pub use size::{Allowance, MAX_TOTAL_BYTES};
pub use trial::{BacktestSearch, CountingBacktest, Finding, MayHold, TooLarge, Trial};
