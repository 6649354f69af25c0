//! Which of a source's lines a rule has been shown. A rule judges only files that are read after it was saved, so a
//! verdict such as "fewer than three" could be false at the times of the others.

use serde::{Deserialize, Serialize};
use spoor_model::{Seq, TimeRange, Timestamp};

/// Past these, the oldest two versions are taken for one and the oldest order is dropped. Both err towards "unread".
const MOST_VERSIONS: usize = 8;
const MOST_ORDERS: usize = 64;
/// Times are rounded outward to this, so that few commits change them.
const HOUR: i64 = Timestamp::from_seconds(3_600).0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// The times of the indexed lines, by the version of the saved rules that judged them, or an earlier one. Sorted.
    pub judged: Vec<(Seq, TimeRange)>,
    /// The times that have been indexed again, each with the commit that ordered it.
    pub reindexed: Vec<(Seq, TimeRange)>,
}

/// For a source of an earlier release, which may have lines of any time.
impl Default for Coverage {
    fn default() -> Self {
        Self { judged: vec![(0, TimeRange::ALL)], reindexed: Vec::new() }
    }
}

impl Coverage {
    pub(super) const NOTHING: Self = Self { judged: Vec::new(), reindexed: Vec::new() };

    /// `rules` is their present version, and the file was read as of commit `read`.
    pub(super) fn note_file(&mut self, rules: Seq, read: Seq, time: TimeRange) {
        if time.is_empty() {
            return;
        }
        let floor = |time: i64| Timestamp(time.saturating_sub(time.rem_euclid(HOUR)));
        let last = floor(time.to.0 - 1).0.saturating_add(HOUR);
        let time = TimeRange { from: floor(time.from.0), to: Timestamp(last) };
        let at = self.judged.partition_point(|(version, _)| *version <= read);
        match self.judged[..at].last_mut() {
            Some((version, known)) if read < rules || *version == rules => *known = known.hull(time),
            _ => self.judged.insert(at, (read.min(rules), time)),
        }
        if self.judged.len() > MOST_VERSIONS {
            let (_, second) = self.judged.remove(1);
            self.judged[0].1 = self.judged[0].1.hull(second);
        }
    }

    pub(super) fn note_order_done(&mut self, order: Seq, time: TimeRange) {
        self.reindexed.retain(|(other, its)| *other > order || !time.covers(*its));
        self.reindexed.push((order, time));
        self.reindexed.drain(..self.reindexed.len().saturating_sub(MOST_ORDERS));
    }
}

#[test]
fn every_file_is_under_a_version_no_later_than_the_rules_that_judged_it() {
    let (mut coverage, mut files) = (Coverage::NOTHING, Vec::new());
    for seq in 10..400u64 {
        // The rules change every 30 commits, and a job takes up to 9.
        let (read, time) = (seq - seq * seq % 10, TimeRange::at(Timestamp::from_seconds(seq as i64 * 7_200)));
        coverage.note_file(seq / 30 * 30, read, time);
        files.push((read, time));
        for saved in (0..=seq).step_by(30) {
            let unread = || coverage.judged.iter().filter(|(version, _)| *version < saved);
            let mut older = files.iter().filter(|(read, _)| *read < saved);
            assert!(older.all(|(_, time)| unread().any(|(_, it)| it.covers(*time))));
            // Nor do the latest rules count as having missed what landed well after them.
            assert!(seq - saved >= 120 || seq - saved < 10 || !unread().any(|(_, it)| it.covers(time)));
        }
    }
}
