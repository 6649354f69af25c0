//! The answers that are counts, which may come from the index alone.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{Answer, Expected, describe};
use crate::check::history::{Count, HISTOGRAM_SPAN_MS, Shape};
use crate::check::judge::Promise;
use crate::check::judge::file::File;
use crate::check::logs::{Term, timestamp};

impl Answer<'_> {
    /// One for each version that the file may be in.
    fn possibilities(&self, term: Term, file: &File) -> Vec<Expected> {
        file.possible_versions(&self.span).map(|version| self.expected(term, file, version)).collect()
    }

    pub(super) fn check_counts_by_file(&mut self) {
        let rows = &self.pages[0].counts;
        let mut counts: HashMap<_, _> = rows.iter().map(|row| (row.of.as_str(), row.count)).collect();
        if counts.len() < rows.len() {
            self.accuse(Promise::NeverTwice, "a file has two rows".into());
        }
        let term = self.question.terms[0];
        for name in BTreeSet::from_iter(self.world.files_with(term).map(|file| file.name.as_str())) {
            let (count, files) =
                (counts.remove(name).unwrap_or(0), Vec::from_iter(self.world.files_named(name)));
            // Every sum of one version from each file of the name.
            let mut bounds = BTreeSet::from([(0, 0)]);
            for versions in files.iter().map(|file| self.possibilities(term, file)) {
                let add = |&(least, most): &(usize, usize)| {
                    versions.iter().map(move |it| (least + it.owed.len(), most + it.all.len()))
                };
                bounds = bounds.iter().flat_map(add).collect();
            }
            self.check_count(count, &Vec::from_iter(bounds), || {
                files.iter().map(|file| describe(file)).collect()
            });
        }
        if !counts.is_empty() {
            self.accuse(Promise::OnlyRealLines, format!("these files have no match: {counts:?}"));
        }
    }

    pub(super) fn check_totals(&mut self) {
        for &term in &self.question.terms {
            let files: Vec<_> =
                self.world.files_with(term).map(|file| self.possibilities(term, file)).collect();
            let name = if self.question.shape == Shape::Sweep { term.text() } else { String::new() };
            match self.pages[0].counts.iter().filter(|row| row.of == name).collect::<Vec<_>>()[..] {
                [row] => {
                    self.check_count(row.count, &[total_bounds(&files, |_| true)], || term.text());
                    if self.question.shape != Shape::Count {
                        self.check_sightings(row, &files);
                    }
                }
                ref rows => {
                    self.accuse(Promise::WellFormed, format!("{} has the rows {rows:?}", term.text()))
                }
            }
        }
    }

    /// Both must be times of matches, and each file must have a version with nothing owed outside them.
    /// Lines may be counted without times only if every one lies in a gap that the answer names.
    fn check_sightings(&mut self, row: &Count, files: &[Vec<Expected>]) {
        let ends = [row.first_seen, row.last_seen].map(|time| time.map(|time| time.as_millisecond()));
        let times = || files.iter().flatten().flat_map(|version| version.all.values());
        let [Some(first), Some(last)] = ends else {
            let is_in_gaps = |versions: &Vec<Expected>| versions.iter().any(|it| it.owed.is_empty());
            let most_in_gaps = |versions: &Vec<Expected>| {
                versions.iter().filter(|it| it.owed.is_empty()).map(|it| it.all.len()).max().unwrap_or(0)
            };
            let is_excused =
                files.iter().all(is_in_gaps) && row.count <= files.iter().map(most_in_gaps).sum();
            if ends != [None, None] || row.count > 0 && !is_excused {
                self.accuse(Promise::WellFormed, format!("it lacks a first or last time: {row:?}"));
            }
            return;
        };
        if row.count == 0 || ![first, last].iter().all(|end| times().any(|time| time == end)) {
            self.accuse(Promise::OnlyRealLines, format!("no match has the times of {row:?}"));
        }
        let is_within = |version: &Expected| version.owed.values().all(|time| (first..=last).contains(time));
        if !files.iter().all(|versions| versions.iter().any(is_within)) {
            self.accuse(Promise::SavedIsVisible, format!("a saved match lies outside the times of {row:?}"));
        }
    }

    pub(super) fn check_histogram(&mut self) {
        let (term, rows) = (self.question.terms[0], &self.pages[0].counts);
        let counts: BTreeMap<_, _> =
            rows.iter().filter_map(|row| Some((row.time?.as_millisecond(), row.count))).collect();
        if counts.len() < rows.len() {
            self.accuse(Promise::WellFormed, "a row has no time, or that of another".into());
        }
        let files: Vec<_> = self.world.files_with(term).map(|file| self.possibilities(term, file)).collect();
        let span_of = |time: i64| time - time.rem_euclid(HISTOGRAM_SPAN_MS);
        let times = files.iter().flatten().flat_map(|version| version.all.values());
        let spans: BTreeSet<_> = times.map(|&time| span_of(time)).chain(counts.keys().copied()).collect();
        for span in spans {
            let (count, bounds) = (counts.get(&span), total_bounds(&files, |time| span_of(time) == span));
            self.check_count(count.copied().unwrap_or(0), &[bounds], || timestamp(span).to_string());
        }
    }

    fn check_count(&mut self, count: usize, bounds: &[(usize, usize)], of: impl Fn() -> String) {
        if !bounds.iter().any(|&(least, most)| (least..=most).contains(&count)) {
            let too_many = bounds.iter().all(|&(_, most)| count > most);
            let promise = if too_many { Promise::NeverTwice } else { Promise::SavedIsVisible };
            self.accuse(promise, format!("the count {count} is outside {bounds:?} for {}", of()));
        }
    }
}

/// The least and the most that the files can add up to, counting the lines whose time is `wanted`.
fn total_bounds(files: &[Vec<Expected>], wanted: impl Fn(i64) -> bool) -> (usize, usize) {
    let count = |lines: &BTreeMap<u32, i64>| lines.values().filter(|&&time| wanted(time)).count();
    let least = files.iter().filter_map(|versions| versions.iter().map(|it| count(&it.owed)).min());
    let most = files.iter().filter_map(|versions| versions.iter().map(|it| count(&it.all)).max());
    (least.sum(), most.sum())
}
