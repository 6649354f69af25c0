//! Seeded log files, and the plain scan that answers are compared with.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_model::Timestamp;
use spoor_search::Line;

pub const START: i64 = 1_770_000_000;
pub const BUSY: &str = "10.0.0.1";
pub const SOURCES: [&str; 2] = ["auth", "web"];

#[derive(Clone, Debug)]
pub struct Entry {
    pub source: &'static str,
    pub file: String,
    pub record: u64,
    pub second: i64,
    pub address: String,
    pub user: String,
}

/// Sorts as answers do, given that sources are added in order of name.
pub type Key = (Timestamp, String, String, u64);

impl Entry {
    pub fn time(&self) -> Timestamp {
        at(self.second)
    }

    pub fn text(&self) -> String {
        format!(r#"{{"time":"{}","ip":"{}","user":"{}"}}"#, self.time(), self.address, self.user)
    }
}

pub fn at(second: i64) -> Timestamp {
    Timestamp::from_seconds(START + second)
}

/// `lines` lines at random times within `seconds`, in no order. Every other line has the busy address.
pub fn file(seed: u64, lines: u64, seconds: std::ops::Range<i64>) -> Vec<Entry> {
    let mut random = StdRng::seed_from_u64(seed);
    let entry = |record| Entry {
        source: SOURCES[seed as usize % SOURCES.len()],
        file: format!("{seed:05}.log"),
        record,
        second: random.random_range(seconds.clone()),
        address: if record % 2 == 0 {
            BUSY.into()
        } else {
            format!("10.0.1.{}", random.random_range(0..100))
        },
        user: format!("user{}x", random.random_range(0..20)),
    };
    (1..=lines).map(entry).collect()
}

pub fn in_time_order(mut file: Vec<Entry>) -> Vec<Entry> {
    file.sort_by_key(|entry| entry.second);
    (1..).zip(file).map(|(record, entry)| Entry { record, ..entry }).collect()
}

pub fn scan(entries: &[Entry], matches: impl Fn(&Entry) -> bool) -> Vec<Key> {
    let key = |entry: &Entry| (entry.time(), entry.source.to_owned(), entry.file.clone(), entry.record);
    let mut keys: Vec<_> = entries.iter().filter(|entry| matches(entry)).map(key).collect();
    keys.sort_by(|a, b| b.cmp(a));
    keys
}

pub fn key(line: &Line) -> Key {
    (line.time, line.source.to_string(), line.file.to_string(), line.record)
}
