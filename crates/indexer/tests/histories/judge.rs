//! Compares the indexer's answers with the events that it has read. Lines of equal text cannot be told apart in an
//! answer, so each text is judged by how often it is there.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use spoor_model::rotation::follows;

use crate::history::{History, Look};
use crate::spoor::Answers;
use crate::writer::{File, Line};

/// How often each text is there.
#[derive(Clone, Debug, Default)]
struct Bag(BTreeMap<String, usize>);

impl FromIterator<String> for Bag {
    fn from_iter<T: IntoIterator<Item = String>>(texts: T) -> Self {
        let mut bag = Self::default();
        texts.into_iter().for_each(|text| *bag.0.entry(text).or_default() += 1);
        bag
    }
}

impl Bag {
    fn without(&self, other: &Self) -> Self {
        let left = |(text, count): (&String, &usize)| {
            (text.clone(), count.saturating_sub(other.0.get(text).copied().unwrap_or(0)))
        };
        Self(self.0.iter().map(left).filter(|(_, count)| *count > 0).collect())
    }

    fn total(&self) -> usize {
        self.0.values().sum()
    }
}

/// Of the end of a history.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Score {
    pub lines: usize,
    /// Neither shown nor under a gap.
    pub lost: usize,
    pub in_gaps: usize,
    pub doubled: usize,
    pub missed_alerts: usize,
    pub doubled_alerts: usize,
}

#[derive(Default)]
pub struct Judge {
    /// Every event that was whole in a file when that was read.
    events: BTreeSet<Line>,
    /// For each dated text, the events that have it, each with the inodes that it was read from.
    read_from: BTreeMap<String, BTreeSet<(u32, u32)>>,
    /// The second at which each inode was first there.
    born: BTreeMap<u32, u64>,
    /// The inodes that have stood still with lines.
    settled: BTreeSet<u32>,
    /// Each text as often as it was ever rightly shown.
    saved: Bag,
    /// The first of each kind.
    faults: BTreeMap<&'static str, String>,
}

impl Judge {
    fn check(&mut self, fault: &'static str, when: &str, wrong: &Bag) {
        if wrong.total() > 0 {
            self.faults.entry(fault).or_insert_with(|| format!("{when}: {:?}", wrong.0));
        }
    }

    pub fn note(&mut self, fault: &'static str, detail: String) {
        self.faults.entry(fault).or_insert(detail);
    }

    fn truth(&self) -> Bag {
        self.events.iter().map(Line::text).collect()
    }

    /// A line with no time is dated by its file, so any gap may hold it.
    fn outside_gaps(&self, mut missing: Bag, answers: &Answers) -> Bag {
        let is_covered =
            |line: &&Line| answers.gaps.iter().any(|gap| line.time().is_none_or(|it| gap.contains(it)));
        let covered = BTreeSet::from_iter(self.events.iter().filter(is_covered).map(Line::text));
        missing.0.retain(|text, _| !covered.contains(text));
        missing
    }

    pub fn after_read(&mut self, when: &str, look: &Look, key: &str, answers: &Answers) {
        if let Some(file) = look.files.get(key).filter(|file| look.is_late || file.holes.is_empty()) {
            self.events.extend(file.written().cloned());
            for line in file.written().filter(|line| line.time().is_some()) {
                self.read_from.entry(line.text()).or_default().insert((line.serial, file.inode));
                self.settled.extend(look.is_late.then_some(file.inode));
            }
        }
        let shown = Bag::from_iter(answers.lines.iter().cloned());
        let dropped = self.outside_gaps(self.saved.without(&shown), answers);
        self.check("a saved line is dropped", when, &dropped);
        if answers.count.is_some_and(|count| count < self.saved.total()) {
            self.note("a complete count lacks saved lines", format!("{when}: {answers:?}"));
        }
        let rightly_shown = shown.without(&shown.without(&self.truth()));
        for (text, count) in rightly_shown.without(&self.saved).0 {
            *self.saved.0.entry(text).or_default() += count;
        }
    }

    /// The manual lets a file wait while it repeats dated lines of another file, until it is 90 s old.
    fn may_be_rewrite(&self, file: &File, second: u64) -> bool {
        let mut equals = file.written().filter_map(|line| self.read_from.get(&line.text())).flatten();
        let is_anothers = |&(serial, inode): &(u32, u32)| {
            inode != file.inode && file.lines.iter().all(|line| line.serial != serial)
        };
        let is_new = !self.settled.contains(&file.inode) || second < self.born[&file.inode] + 90;
        is_new && equals.any(is_anothers)
    }

    pub fn after_look(&mut self, when: &str, look: &Look, answers: &Answers) {
        look.files.values().for_each(|file| _ = self.born.entry(file.inode).or_insert(look.second));
        if look.reads_all {
            let unseen = found_by_grep(look, |file| self.may_be_rewrite(file, look.second))
                .without(&answers.lines.iter().cloned().collect());
            self.check("fewer lines than grep -r", when, &unseen);
        }
    }

    pub fn at_end(&mut self, history: &History, answers: &Answers, alerts: Vec<String>) -> Score {
        let (truth, shown) = (self.truth(), Bag::from_iter(answers.lines.iter().cloned()));
        let matches = Bag::from_iter(self.events.iter().map(Line::text).filter(|text| text.contains("evil")));
        let (alerts, unshown) = (Bag::from_iter(alerts), truth.without(&shown));
        let (lost, doubled) = (self.outside_gaps(unshown.clone(), answers), shown.without(&truth));
        let (missed_alerts, doubled_alerts) = (matches.without(&alerts), alerts.without(&matches));
        let when = "in the end";
        let written = Bag::from_iter(
            history.looks.iter().flat_map(|it| it.files.values()).flat_map(|it| it.written()).map(Line::text),
        );
        self.check(
            "a line that nobody wrote",
            when,
            &shown.0.keys().filter(|it| !written.0.contains_key(*it)).cloned().collect(),
        );
        // Lines that the search cannot read may be counted, if they are not also shown.
        if history.has_distinct_dated_lines()
            && answers.count.is_some()
            && answers.unreadable > unshown.total()
        {
            self.note("a complete count has lines twice", format!("{when}: {answers:?}"));
        }
        if history.is_decidable() {
            self.check("a distinct dated line is lost", when, &lost);
            self.check("a distinct dated line is doubled", when, &doubled);
            self.check("a distinct dated line does not alert", when, &missed_alerts);
            self.check("a distinct dated line alerts twice", when, &doubled_alerts);
            if !history.may_leave_gap() && !answers.gaps.is_empty() {
                self.note("a needless gap", format!("{when}: {:?}", answers.gaps));
            }
        }
        Score {
            lines: truth.total(),
            lost: lost.total(),
            in_gaps: unshown.total() - lost.total(),
            doubled: doubled.total(),
            missed_alerts: missed_alerts.total(),
            doubled_alerts: doubled_alerts.total(),
        }
    }

    pub fn into_faults(self) -> BTreeMap<&'static str, String> {
        self.faults
    }
}

/// Without the files that are the start of another, and those that may still be waited for.
fn found_by_grep(look: &Look, may_be_rewrite: impl Fn(&File) -> bool) -> Bag {
    let files = Vec::from_iter(look.keys.iter().filter_map(|key| Some((key, look.files.get(key)?))));
    let text_of = |file: &File| Vec::from_iter(file.written().map(Line::text));
    // A download of a log without times cannot be told from its next generation until it is still.
    let may_be_download = |key: &str, file: &File| {
        files.iter().any(|(log, start)| {
            let is_its_start = start.written().next().is_some() && text_of(file).starts_with(&text_of(start));
            is_its_start && follows(key, log) && file.written().all(|line| line.time().is_none())
        })
    };
    let is_due = |(key, file): &&(&String, &File)| {
        file.holes.is_empty() && (look.is_late || !(may_be_download(key, file) || may_be_rewrite(file)))
    };
    let texts = BTreeSet::from_iter(files.iter().filter(is_due).map(|(_, file)| text_of(file)));
    let is_copy = |text: &Vec<String>| texts.iter().any(|other| other != text && other.starts_with(text));
    texts.iter().filter(|text| !is_copy(text)).flatten().cloned().collect()
}
