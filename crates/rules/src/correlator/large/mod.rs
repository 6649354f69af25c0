//! Judges a window whose matches do not fit in memory, by scanning the pages that hold them.
//!
//! A scan shows every match once, in no order, and a task keeps only sums and a few `witnesses`. The ordinary code then
//! judges those, so a large window has the verdict that a small one would have. It only takes longer.
//!
//! A rule judges one such group at a time and nothing else meanwhile, so that no match moves while it is scanned.

mod retiring;
mod sliding;
mod waiting;
mod witnesses;

use std::collections::HashSet;
use std::time::Duration;

use spoor_model::{SourceId, TimeRange, Timestamp};

use self::retiring::Retiring;
use self::sliding::LargeSlide;
use self::waiting::LargeWindow;
use super::event::{Event, Origin};
use super::group::{Finding, Group, Stretches};
use super::judge::{Judge, Session, TooLarge};
use super::lines::Lines;
use super::pages::Pages;
use super::payments::Chunk;
use super::ranges::widened;
use super::spilled::PageName;
use crate::counting::{Counting, stable_hash};

/// What a task asks of the next scan.
#[derive(Clone, Debug)]
enum Need {
    /// The pieces as they are stored. Their alerts are noted.
    Pieces { times: Vec<TimeRange>, only_with_alerts: bool },
    /// Each line that counts, once.
    Matches(TimeRange),
    /// The pieces as they are stored, to find the lines that were read twice.
    Twins(TimeRange),
    /// The pieces leave their pages, to be changed and stored anew.
    Rewrite(TimeRange),
}

#[derive(Clone, Debug)]
enum Task {
    Sliding(LargeSlide),
    Waiting(LargeWindow),
}

#[derive(Clone, Debug)]
pub struct LargeGroup {
    pub key: Vec<String>,
    /// What it had in memory.
    pub resident: Group,
    task: Task,
    /// Also those that stay in the pages.
    alerted: Stretches,
    /// Those that mute nothing, if the rule alerts by itself.
    silent: Option<Stretches>,
    /// As of the pass that found it.
    unsearched: Vec<TimeRange>,
    room: usize,
    /// All its windows are judged as of the pass that found it.
    now: Timestamp,
    has_searched_matches: bool,
    /// With the task's need, which waits for it.
    retiring: Option<(Retiring, Need)>,
    retired: TimeRange,
    /// Their new selves may be at any time.
    may_have_moved_lines: bool,
    scan: Scan,
}

/// Two matches that are one line must meet. So the pages are read once for each share of the lines that fits in memory.
#[derive(Clone, Debug)]
struct Scan {
    need: Need,
    /// Zero if no two matches can be one line.
    shares: u64,
    share: u64,
    pages: Vec<PageName>,
    unread: Vec<PageName>,
    gathered: Vec<Event>,
    /// These two are shared out by instant, since no more is known of a packed payment.
    packed: Vec<Chunk>,
    searched: HashSet<(Option<SourceId>, Timestamp)>,
}

impl LargeGroup {
    pub fn new(judge: &mut Judge<'_>, key: &[String], resident: Group, window: TooLarge) -> Self {
        // With less, most shares would be empty, and still cost a scan each.
        let room = (judge.session.largest_group / 2).max(2 * size_of::<Event>());
        // A value in a gauge, and a match that is being sorted, take about twice a match's room.
        let most_kept = (room / size_of::<Event>() / 2).max(2);
        let rule = judge.session.rule;
        let (task, need) = match window {
            TooLarge::Waiting(time) => {
                let (task, need) = LargeWindow::new(rule, time, most_kept);
                (Task::Waiting(task), need)
            }
            TooLarge::Sliding => {
                let (task, need) = LargeSlide::new(rule, &resident, judge.older.unknown.clone(), most_kept);
                (Task::Sliding(task), need)
            }
        };
        let (pages, unread, gathered, packed, searched, alerted) = Default::default();
        let scan = Scan { need, shares: 0, share: 0, pages, unread, gathered, packed, searched };
        let has_searched_matches = judge.older.has_searched();
        let mut large = Self {
            key: key.to_vec(),
            resident,
            task,
            alerted,
            silent: (!judge.session.is_silenced).then(Stretches::default),
            unsearched: judge.older.unknown.clone(),
            room,
            now: judge.now,
            has_searched_matches,
            retiring: None,
            retired: TimeRange::EMPTY,
            may_have_moved_lines: false,
            scan,
        };
        large.begin_scan(judge.session.lines(), judge.pages);
        large
    }

    fn begin_scan(&mut self, lines: Lines<'_>, pages: &mut Pages) {
        let scan = &mut self.scan;
        let shares = |paged: usize| ((paged + size_of_val(&self.resident.events[..])) / self.room + 1) as u64;
        let settles_findings = !lines.reach_of_findings().is_zero()
            && (self.has_searched_matches || !lines.rule.measure.is_temporal());
        if let Need::Matches(time) = scan.need
            && (lines.sources.has_removed() || settles_findings)
            && !time.is_empty()
            && !self.retired.covers(time)
        {
            // Enough for the next strides too.
            let strides = if lines.rule.is_threshold() { lines.rule.span } else { Duration::ZERO };
            let near = widened(time, strides + lines.reach_of_findings());
            let times = if self.may_have_moved_lines { TimeRange::ALL } else { near };
            self.retired = if self.may_have_moved_lines { times } else { widened(time, strides) };
            let shares = shares(pages.holding(&self.key, &[times], false).1);
            let retiring = Retiring::new(lines, times, shares, settles_findings, self.now);
            self.retiring = Some((retiring, std::mem::replace(&mut scan.need, Need::Twins(times))));
        }
        (scan.shares, scan.share) = (0, 0);
        scan.pages = match scan.need {
            Need::Pieces { ref times, only_with_alerts } => {
                self.alerted = Stretches::default();
                self.silent.iter_mut().for_each(|it| it.0.clear());
                pages.holding(&self.key, times, only_with_alerts).0
            }
            Need::Matches(time) => {
                let (pages, bytes) =
                    pages.holding(&self.key, &[widened(time, lines.reach_of_findings())], false);
                let Lines { rule, input_spans, .. } = lines;
                let reads_findings = input_spans.iter().any(|it| !it.is_zero());
                if rule.inputs.len() > 1 || reads_findings || self.has_searched_matches {
                    scan.shares = shares(bytes);
                }
                pages
            }
            Need::Twins(time) => pages.holding(&self.key, &[time], false).0,
            Need::Rewrite(time) => {
                pages.seek(&self.key, &[time], usize::MAX);
                pages.holding(&self.key, &[time], false).0
            }
        };
        scan.unread.clone_from(&scan.pages);
    }

    pub fn wanted_pages(&self) -> &[PageName] {
        &self.scan.unread
    }

    /// Whether the pages that it wants are to give up its pieces, rather than only show them.
    pub fn rewrites(&self) -> bool {
        matches!(self.scan.need, Need::Rewrite(_))
    }

    pub fn note_read(&mut self, page: PageName) {
        self.scan.unread.retain(|it| *it != page);
    }

    pub fn rewrite(&mut self, lines @ Lines { rule, .. }: Lines<'_>, piece: &mut Group) {
        if let Some((retiring, _)) = &self.retiring {
            piece.changed = false;
            return retiring.edit(lines, piece);
        }
        match &mut self.task {
            Task::Sliding(task) => task.mark(rule, piece),
            Task::Waiting(task) => task.mark(rule, piece),
        }
    }

    pub fn look_at(&mut self, lines: Lines<'_>, piece: &Group) {
        if let Some((retiring, _)) = &mut self.retiring {
            return retiring.look_at(lines, piece);
        }
        let Scan { need, shares, share, gathered, packed, searched, .. } = &mut self.scan;
        if let Need::Pieces { .. } = need {
            for stretch in &piece.alerted.0 {
                self.silent.as_mut().filter(|_| stretch.is_silent).unwrap_or(&mut self.alerted).add(*stretch);
            }
            match &mut self.task {
                Task::Sliding(task) => task.look_at(lines.rule, piece),
                Task::Waiting(task) => task.look_at(lines.rule, piece),
            }
            return;
        }
        // The twin of a finding has its group, and not its start.
        let line = |it: &Event| (if it.origin.is_finding() { it.file } else { it.record }, it.value);
        let is_in_share = |it: &Event| *shares <= 1 || stable_hash(&line(it)) % *shares == *share;
        let counts = |it: &&Event| it.origin != Origin::Marker && !lines.is_stale(it) && is_in_share(it);
        gathered.extend(piece.events.iter().filter(counts).cloned());
        let has_instant = |time: Timestamp| *shares <= 1 || stable_hash(&time.0) % *shares == *share;
        packed.extend(piece.packed_payments().iter().filter_map(|chunk| chunk.only(has_instant)));
        let found = piece.events.iter().filter(|it| it.origin == Origin::Searched && !lines.is_stale(it));
        searched.extend(found.filter(|it| has_instant(it.time)).map(|it| (it.source, it.time)));
        if let (0, Task::Sliding(task), Some(packed)) = (*share, &mut self.task, &piece.packed) {
            task.take_repeats(&packed.repeats);
        }
        if self.scan.shares == 0 {
            self.take_gathered(lines);
        }
    }

    fn take_gathered(&mut self, lines @ Lines { rule, .. }: Lines<'_>) {
        let events = std::mem::take(&mut self.scan.gathered);
        let mut share = Group { events, changed: self.scan.shares > 0, ..Group::default() };
        share.put_in_order(rule);
        lines
            .that_count(&share.events, &self.unsearched)
            .into_iter()
            .for_each(|event| self.take(rule, event));
        // A search finds all the lines of an instant, and so those that had been packed.
        let (packed, searched) =
            (std::mem::take(&mut self.scan.packed), std::mem::take(&mut self.scan.searched));
        let unfound =
            packed.iter().flat_map(Chunk::events).filter(|it| !searched.contains(&(it.source, it.time)));
        unfound.for_each(|event| self.take(rule, &event));
    }

    fn take(&mut self, rule: &Counting, event: &Event) {
        if matches!(self.scan.need, Need::Matches(time) if time.contains(event.time)) {
            match &mut self.task {
                Task::Sliding(task) => task.take(rule, &self.alerted, event),
                Task::Waiting(task) => task.take(rule, &self.alerted, event),
            }
        }
    }

    /// Goes on until it wants a page, and adds the alerts and the moments that it finds. True once it is done.
    pub fn advance(&mut self, judge: &mut Judge<'_>, found: &mut [Vec<Finding>; 2]) -> bool {
        let now = std::mem::replace(&mut judge.now, self.now);
        let is_done = self.end_scans(judge, found);
        judge.now = now;
        is_done
    }

    fn end_scans(&mut self, judge: &mut Judge<'_>, found: &mut [Vec<Finding>; 2]) -> bool {
        let lines = judge.session.lines();
        while self.scan.unread.is_empty() {
            if !self.rewrites() {
                let resident = std::mem::take(&mut self.resident);
                self.look_at(lines, &resident);
                self.resident = resident;
                self.take_gathered(lines);
            }
            self.scan.share += 1;
            if self.scan.share < self.scan.shares {
                self.scan.unread.clone_from(&self.scan.pages);
                continue;
            }
            if let Some((mut retiring, then)) = self.retiring.take() {
                if retiring.may_have_moved_lines && !self.may_have_moved_lines {
                    (self.may_have_moved_lines, self.retired, self.scan.need) =
                        (true, TimeRange::EMPTY, then);
                    self.begin_scan(lines, judge.pages);
                    continue;
                }
                let need = match self.rewrites() {
                    true => retiring.next_scan(),
                    false => retiring.after_scan(lines, &mut self.resident),
                };
                // The window may start elsewhere now, so it is judged from the beginning.
                if need.is_none() && retiring.has_edited && matches!(self.task, Task::Waiting(_)) {
                    self.resident.changed = true;
                    return true;
                }
                self.retiring = need.is_some().then(|| (retiring, then.clone()));
                self.scan.need = need.unwrap_or(then);
                self.begin_scan(lines, judge.pages);
                continue;
            }
            let Self { key, resident, alerted, silent, .. } = self;
            let subject = Subject { key, resident, alerted, silent, found };
            let need = match &mut self.task {
                Task::Sliding(task) => task.after_scan(judge, subject),
                Task::Waiting(task) => task.after_scan(judge, subject),
            };
            let Some(need) = need else { return true };
            self.scan.need = need;
            self.begin_scan(lines, judge.pages);
        }
        false
    }
}

/// The group, as a task has it between two scans.
struct Subject<'a> {
    key: &'a [String],
    resident: &'a mut Group,
    alerted: &'a mut Stretches,
    silent: &'a Option<Stretches>,
    /// Alerts and moments.
    found: &'a mut [Vec<Finding>; 2],
}

impl Subject<'_> {
    fn raise(&mut self, mut finding: Finding, &Session { rule, is_silenced, .. }: &Session<'_>) {
        self.alerted.add_finding(&finding, rule.span, is_silenced);
        self.resident.alerted.add_finding(&finding, rule.span, is_silenced);
        self.silent.iter().for_each(|silent| finding.note_if_among(silent, rule));
        self.found[0].push(finding);
    }
}
