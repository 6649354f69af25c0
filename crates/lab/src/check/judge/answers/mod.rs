//! Whether an answer equals a plain scan of some state that the catalog can have had while it was asked.

mod counts;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use super::file::File;
use super::world::World;
use super::{Promise, Violation};
use crate::check::history::{Page, Question, Seconds, SeenLine, Shape};
use crate::check::logs::{EXPIRING, SOURCES, Term, timestamp};
use crate::gap::{Code, Uncovered};

/// Proof that a file's versions from `version` on were not yet indexed when a query began.
pub struct Unsaved<'a> {
    pub file: &'a File,
    pub version: usize,
    pub page: &'a Page,
}

pub struct Answer<'a> {
    world: &'a World,
    question: &'a Question,
    pages: &'a [Page],
    /// When its snapshot was taken.
    span: Range<Seconds>,
    /// `None` if it has no summary, and so claims to cover nothing.
    uncovered: Option<Vec<&'a Uncovered>>,
    /// Of its lines from the source that has a retention.
    oldest_expiring_ms: i64,
    pub violations: Vec<Violation>,
    pub unsaved: Vec<Unsaved<'a>>,
}

/// The matching records of one version of a file, with their times.
#[derive(Default)]
struct Expected {
    all: BTreeMap<u32, i64>,
    /// Those that no uncovered range excuses.
    owed: BTreeMap<u32, i64>,
}

impl<'a> Answer<'a> {
    pub fn judge(world: &'a World, question: &'a Question, pages: &'a [Page]) -> Answer<'a> {
        // Later pages deliver what a limit left out, so only the last one's limit is an excuse.
        let summaries: Vec<_> = pages.iter().filter_map(|page| page.summary.as_ref()).collect();
        let uncovered = summaries.split_last().map(|(last, earlier)| {
            let earlier = earlier.iter().flat_map(|summary| &summary.uncovered);
            earlier.filter(|gap| gap.code != Code::Limit).chain(&last.uncovered).collect()
        });
        let span = pages[0].start..pages[0].end;
        let expiring = pages.iter().flat_map(|page| &page.lines).filter(|line| line.source == EXPIRING);
        let oldest_expiring_ms = expiring.map(|line| line.time_ms).min().unwrap_or(i64::MAX);
        let mut answer = Answer {
            world,
            question,
            pages,
            span,
            uncovered,
            oldest_expiring_ms,
            violations: vec![],
            unsaved: vec![],
        };
        pages.iter().for_each(|page| answer.check_ending(page));
        match question.shape {
            Shape::Lines => {
                answer.check_lines();
                pages.iter().for_each(|page| answer.check_marks(page));
            }
            _ if answer.uncovered.is_none() => {}
            Shape::CountByFile => answer.check_counts_by_file(),
            Shape::Count | Shape::Sightings | Shape::Sweep => answer.check_totals(),
            Shape::Histogram => answer.check_histogram(),
        }
        answer
    }

    fn accuse(&mut self, promise: Promise, what: String) {
        let (node, span) = (self.pages[0].node, &self.span);
        // A sweep's list would drown the rest.
        let question = Question { terms: self.question.terms[..1].into(), ..self.question.clone() };
        let query = question.terms[0].text();
        let evidence = format!("{what}; node {node} was asked `{query}` during {span:.3?}, as {question:?}");
        self.violations.push(Violation { promise, at: span.start, evidence });
    }

    fn check_ending(&mut self, page: &Page) {
        let is_final = page.start > self.world.settled;
        // Every segment of its snapshot was live when it began, so none may go before the grace is over.
        let within_grace = page.end - self.span.start < self.world.retired_grace;
        if let Some(failure) = &page.failure {
            let refused =
                failure.http_status.is_some_and(|status| (400..500).contains(&status) && status != 429);
            if let Some(status) = failure.http_status.filter(|&status| status != 200)
                && (failure.is_garbled || !page.lines.is_empty() || !page.counts.is_empty())
            {
                self.accuse(
                    Promise::WellFormed,
                    format!("status {status} came with no clear refusal: {failure:?}"),
                );
            }
            let is_first = page.start == self.span.start;
            if refused && !is_first && within_grace {
                self.accuse(Promise::NothingDeletedEarly, format!("a fresh cursor was refused: {failure:?}"));
            } else if (refused && is_first) || (is_final && (is_first || within_grace)) {
                self.accuse(Promise::Converges, format!("no answer: {failure:?}"));
            }
        }
        let Some(summary) = &page.summary else { return };
        let is_cut = summary.uncovered.iter().any(|gap| gap.code == Code::Limit);
        if (summary.status == "complete") != summary.uncovered.is_empty()
            || is_cut != summary.cursor.is_some()
            || (is_cut && self.question.limit != Some(page.lines.len()))
            || self.question.limit.is_some_and(|limit| page.lines.len() > limit)
            || (self.question.shape == Shape::Lines && summary.lines != page.lines.len())
        {
            self.accuse(Promise::WellFormed, format!("{} lines came with {summary:?}", page.lines.len()));
        }
        for gap in summary.uncovered.iter().filter(|gap| gap.code != Code::Limit) {
            let blames_index = gap.code.blames_the_index();
            if gap.code == Code::Expired {
                if gap.to.as_millisecond() > self.retention_bound(&gap.source).end {
                    self.accuse(Promise::WellFormed, format!("these times cannot have expired: {gap:?}"));
                }
            } else if blames_index && self.world.index_damaged.is_some_and(|damaged| damaged < page.end) {
                // What a read of every line needs was given time to be mended. Other damage may be met only now.
                if is_final
                    && (self.question.shape, self.question.terms[0]) == (Shape::Lines, Term::Everything)
                {
                    self.accuse(Promise::Converges, format!("not mended: {gap:?}"));
                }
            } else if gap.code == Code::IndexDamaged || (blames_index && within_grace) {
                self.accuse(Promise::NothingDeletedEarly, format!("{gap:?} at {:.3}", page.end));
            } else if is_final && (gap.code == Code::Backfill || !self.has_lasting_cause(gap)) {
                self.accuse(Promise::Converges, format!("still partial: {gap:?}"));
            } else if gap.code.blames_a_log_file() && !self.names_a_touched_file(gap, page) {
                self.accuse(Promise::WellFormed, format!("it blames a file that nobody touched: {gap:?}"));
            } else if gap.code.blames_a_log_file() && self.is_wider_than_its_file(gap) {
                self.accuse(Promise::WellFormed, format!("a gap is wider than its cause: {gap:?}"));
            } else if gap.code == Code::FilesFailed && !self.had_a_failed_file(gap, page) {
                self.accuse(
                    Promise::WellFormed,
                    format!("no file of this source was damaged or lost: {gap:?}"),
                );
            } else if gap.code == Code::FilesFailed && self.outlasts_the_damage(gap, page) {
                self.accuse(Promise::WellFormed, format!("a gap goes on after its files landed: {gap:?}"));
            }
        }
    }

    fn outlasts_the_damage(&self, gap: &Uncovered, page: &Page) -> bool {
        // A write that was given up on may still land, and move the date.
        const LEEWAY: jiff::SignedDuration = jiff::SignedDuration::from_secs(10);
        // The lost lines may be in a local time that names no zone.
        const ZONES_AHEAD: jiff::SignedDuration = jiff::SignedDuration::from_hours(26);
        let landings = self.world.damage_landed.get(&gap.source).into_iter().flatten();
        let last = landings.filter(|(sent, _)| *sent < page.end).map(|(_, at)| *at).max();
        last.is_some_and(|last| gap.to > last + ZONES_AHEAD + LEEWAY)
    }

    fn has_lasting_cause(&self, gap: &Uncovered) -> bool {
        let mut files = self.world.files.iter().filter(|file| file.source == gap.source);
        files.any(|file| {
            file.deleted.is_some()
                || file.last().content.damaged
                || gap.code == Code::FilesFailed
                    && file.may_have_unread_upload(f64::INFINITY)
                    && self.world.failed_in_the_end.contains(&file.name)
        })
    }

    /// That reason excuses a whole source, so it is not taken on trust.
    fn had_a_failed_file(&self, gap: &Uncovered, page: &Page) -> bool {
        self.world.files.iter().any(|file| file.source == gap.source && file.may_have_failed(page.end))
    }

    /// The gap for a failed file has no start and ends in the future, but it is no reason to lack another file's lines.
    fn excuses(&self, gap: &Uncovered, file: &File, time_ms: i64) -> bool {
        let is_for_failed_files = gap.code == Code::FilesFailed;
        gap.source == file.source
            // A backfill's is as wide, and stands only for files that are not saved.
            && gap.code != Code::Backfill
            && (gap.from..gap.to).contains(&timestamp(time_ms))
            && (!is_for_failed_files || file.may_lack_lines(self.pages[self.pages.len() - 1].end))
    }

    fn blamed_file(&self, gap: &Uncovered) -> Option<&File> {
        self.world.file(gap.file.as_deref()?)
    }

    /// A gap excuses every line in it, so one that reaches beyond its file's lines could hide any loss.
    fn is_wider_than_its_file(&self, gap: &Uncovered) -> bool {
        let versions = self.blamed_file(gap).into_iter().flat_map(|file| &file.versions);
        let times = || versions.clone().flat_map(|version| &version.lines).map(|(line, _)| line.time_ms);
        let ends = times().min().zip(times().max());
        ends.is_some_and(|(first, last)| gap.from < timestamp(first) || gap.to > timestamp(last + 1))
    }

    fn names_a_touched_file(&self, gap: &Uncovered, page: &Page) -> bool {
        self.blamed_file(gap).is_some_and(|file| {
            file.deleted.is_some_and(|deleted| deleted < page.end)
                || file.versions.get(1).is_some_and(|second| second.uploads[0].start < page.end)
        })
    }

    /// A line that it returns was still kept, and so were all newer ones.
    fn retention_bound(&self, source: &str) -> Range<i64> {
        let bound =
            self.world.retention.bound(source, &(self.span.start..self.pages[self.pages.len() - 1].end));
        bound.start..bound.end.min(self.oldest_expiring_ms)
    }

    fn expected(&self, term: Term, file: &File, version: Option<usize>) -> Expected {
        let (mut expected, meaning) = (Expected::default(), term.meaning());
        let in_source = self.question.source.as_ref().is_none_or(|source| *source == file.source);
        let around = self.question.around.as_ref();
        let lines = version.filter(|_| in_source).map_or(&[][..], |version| &file.versions[version].lines);
        let bound = self.retention_bound(&file.source);
        for ((line, _), record) in lines.iter().zip(1..).filter(|((line, _), _)| line.time_ms >= bound.start)
        {
            let in_range = self.question.range_ms.is_none_or(|(from, to)| (from..to).contains(&line.time_ms));
            let is_near = around.is_none_or(|around| around.record.abs_diff(record) <= around.reach);
            if in_range && is_near && line.meanings().any(|own| own == meaning) {
                expected.all.insert(record, line.time_ms);
                let excuses = |gap: &&Uncovered| self.excuses(gap, file, line.time_ms);
                if line.time_ms >= bound.end
                    && self.uncovered.as_ref().is_some_and(|gaps| !gaps.iter().any(excuses))
                {
                    expected.owed.insert(record, line.time_ms);
                }
            }
        }
        expected
    }

    fn check_lines(&mut self) {
        let lines = || self.pages.iter().flat_map(|page| &page.lines);
        let rank = |source: &str| SOURCES.iter().position(|&added| added == source);
        let file_of = |line: &SeenLine| self.world.file_holding(&line.file, line.record, line.digest);
        let batch_of = |file: &File| file.versions[0].content.batch;
        // Two files of one name may have lines of one time. Either may come first, but then with all of those.
        let mut turns = HashMap::new();
        let order = |line: &'a SeenLine| {
            let later = std::cmp::Reverse(turns.len());
            let turn = *turns.entry((line.time_ms, file_of(line).map(batch_of))).or_insert(later);
            (line.time_ms, rank(&line.source), &line.file, turn, line.record)
        };
        let mut by_file: HashMap<_, Vec<&SeenLine>> = HashMap::new();
        lines().for_each(|line| {
            by_file.entry((&line.file, file_of(line).map(batch_of))).or_default().push(line)
        });
        let is_in_order = match self.question.around {
            None => lines().map(order).is_sorted_by(|earlier, later| earlier >= later),
            Some(_) => lines().is_sorted_by_key(|line| line.record),
        };
        if !is_in_order {
            self.accuse(Promise::WellFormed, "the lines are out of order".into());
        }
        let is_asked =
            |file: &&File| self.question.around.as_ref().is_none_or(|around| around.file == file.name);
        for file in self.world.files_with(self.question.terms[0]).filter(is_asked) {
            self.check_lines_of(
                file,
                &by_file.remove(&(&file.name, Some(batch_of(file)))).unwrap_or_default(),
            );
        }
        if let Some(lines) = by_file.values().next() {
            self.accuse(Promise::OnlyRealLines, format!("this file has no match: {:?}", lines[0]));
        }
    }

    /// Spoor must know that a file has gone once it has saved a later one of that name.
    /// It may decline to say only while it might as well fail, which is until the faults have ended.
    fn check_marks(&mut self, page: &Page) {
        if !page.gone_unknown.is_empty() && page.start > self.world.settled {
            self.accuse(Promise::Converges, "it still cannot tell which lines are gone".into());
        }
        let is_wrong = |(at, line): &(usize, &SeenLine)| {
            let Some(file) = self.world.file_holding(&line.file, line.record, line.digest) else {
                return false;
            };
            if page.gone.contains(at) {
                return file.deleted.or(file.overwritten).is_none_or(|left| left > page.end);
            }
            let mut later =
                self.world.files_named(&line.file).skip_while(|it| !std::ptr::eq(*it, file)).skip(1);
            !page.gone_unknown.contains(at) && later.any(|it| it.versions[0].known_saved < self.span.start)
        };
        if let Some((at, line)) = page.lines.iter().enumerate().find(is_wrong) {
            self.accuse(Promise::GoneIsMarked, format!("`gone` is {} for {line:?}", page.gone.contains(&at)));
        }
    }

    fn check_lines_of(&mut self, file: &'a File, lines: &[&SeenLine]) {
        let records: BTreeSet<_> = lines.iter().map(|line| line.record).collect();
        if records.len() < lines.len() {
            let (name, distinct) = (&file.name, records.len());
            self.accuse(Promise::NeverTwice, format!("{} lines of {name}, {distinct} distinct", lines.len()));
        }
        let is_real = |version: Option<usize>, expected: &Expected| {
            lines.iter().all(|seen| {
                let line = version.and_then(|version| file.versions[version].line(seen.record));
                line.is_some_and(|(line, digest)| (line.time_ms, *digest) == (seen.time_ms, seen.digest))
                    && expected.all.contains_key(&seen.record)
                    && seen.source == file.source
            })
        };
        let term = self.question.terms[0];
        let with_expected = |version| (version, self.expected(term, file, version));
        let real: Vec<_> = (file.possible_versions(&self.span).map(with_expected))
            .filter(|(version, expected)| is_real(*version, expected))
            .collect();
        if let Some((newest, _)) =
            real.iter().rfind(|(_, expected)| expected.owed.keys().all(|owed| records.contains(owed)))
        {
            let version = newest.map_or(0, |version| version + 1);
            if file.versions.get(version).is_some_and(|next| next.uploads[0].end < self.span.start) {
                self.unsaved.push(Unsaved { file, version, page: &self.pages[0] });
            }
        } else if let Some((version, expected)) = real.first() {
            let missing: Vec<_> =
                expected.owed.keys().filter(|owed| !records.contains(owed)).take(10).collect();
            let what = format!("records {missing:?} of version {version:?} are missing: {}", describe(file));
            self.accuse(Promise::SavedIsVisible, what);
        } else {
            let mut every_version = (0..file.versions.len()).map(Some).map(with_expected);
            let is_stale = every_version.any(|(version, expected)| is_real(version, &expected));
            let promise = if is_stale { Promise::SavedIsVisible } else { Promise::OnlyRealLines };
            self.accuse(
                promise,
                format!("no current version has {:?} and the rest: {}", lines.first(), describe(file)),
            );
        }
    }
}

pub fn describe(file: &File) -> String {
    let versions = file.versions.iter().map(|version| {
        let (records, uploads, saved) = (version.lines.len(), &version.uploads, version.known_saved);
        format!(" [{records} records, uploaded {uploads:.3?}, known saved at {saved:.3}]")
    });
    format!("{}/{}{}, deleted {:.3?}", file.source, file.name, versions.collect::<String>(), file.deleted)
}
