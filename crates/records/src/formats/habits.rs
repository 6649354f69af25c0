//! Learns the habits of a file's lines from its first ones, by trying how they would be read.

use super::{cef, leef, panos, web_access};
use crate::shape::{ClientPlace, LineHabits};

impl LineHabits {
    /// `format_with` says how a line would be read under some habits.
    pub(super) fn learn(lines: &[&[u8]], mut format_with: impl FnMut(Self, &[u8]) -> &'static str) -> Self {
        const SAMPLE: usize = 12;
        const FEWEST: usize = 3;
        let client = ClientPlace::learn(lines.iter().copied().filter_map(web_access::before_time));
        let sample = &lines[..lines.len().min(SAMPLE)];
        let carried =
            [cef::FORMAT, leef::FORMAT, panos::FORMAT, web_access::FORMAT].map(|format| format.name);
        let mut events = |has_long_prefix| {
            let habits = Self { client, has_long_prefix };
            sample.iter().filter(|line| carried.contains(&format_with(habits, line))).count()
        };
        let most = events(true);
        Self {
            client,
            has_long_prefix: most >= FEWEST && most * 2 > sample.len() && most >= events(false) + FEWEST,
        }
    }
}
