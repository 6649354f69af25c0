//! Rules tried on logs with nothing recorded: `rule test` and `rule backtest`.

use std::collections::{BTreeMap, HashMap};
use std::io::Read;
use std::ops::ControlFlow;
use std::sync::Arc;

use serde_json::Value;
use spoor_model::{Alert, AlertId, FileId, FileRef, LogSource, Source, SourceId, TimeRange, Timestamp};
use spoor_query::{Expr, LineStep, Pattern, Test};
use spoor_records::{FieldPath, FileSummary, Parser, ReadError, ReadOptions, read_file};

use crate::correlator::GRACE;
use crate::routing::{Names, Routing};
use crate::searched_row::{FoundLine, SearchedRow, query_for};
use crate::{
    Burst, Bursts, Combination, Correlator, CountedAlert, Detector, Horizon, Line, LinePlace, Match,
    Observed, Rule, RuleKind, RuleSet, Tally, Window, alert_id,
};

/// An alert that would have been raised.
#[derive(Clone, Debug, PartialEq)]
pub struct Finding {
    pub alert: Alert,
    /// For a counting rule.
    pub window: Option<Window>,
    /// For a rule with `first_seen`. No line that was read has it earlier.
    pub combination: Option<Combination>,
}

impl From<CountedAlert> for Finding {
    fn from(CountedAlert { alert, window, .. }: CountedAlert) -> Self {
        Self { alert, window: Some(window.shown()), combination: None }
    }
}

fn alert(matched: &Match<'_>, source: SourceId, line: FoundLine<'_>) -> Alert {
    let FoundLine { file, record, time, raw, .. } = line;
    let id = alert_id(&matched.rule.id, source, file, record, raw);
    let raw = String::from_utf8_lossy(raw).into_owned();
    Alert {
        id,
        rule: matched.rule.clone(),
        source,
        file: file.to_owned(),
        record,
        time,
        historical: false,
        raw,
    }
}

/// Counting would take more memory than it may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "counting needs more memory than the node has left; try fewer lines, a shorter time range or fewer rules"
)]
pub struct TooLarge;

/// Is told how many bytes counting holds in all, and says whether it may.
pub type MayHold = Box<dyn FnMut(usize) -> bool + Send + Sync>;

/// Beside a line's text: its place in lists that double, and what the allocator adds.
const BYTES_PER_LINE: usize = 220;

/// Counts matches as if all had arrived together long ago.
#[derive(Default)]
struct Count {
    correlator: Correlator,
    lines: Vec<Line>,
    /// By the ID of each rule with `first_seen`.
    bursts: BTreeMap<String, Bursts>,
    unsearched: Vec<TimeRange>,
    /// None for no limit.
    may_hold: Option<MayHold>,
    bytes_of_lines: usize,
    is_too_large: bool,
}

impl Count {
    fn observe(
        &mut self,
        rules: &RuleSet,
        alert: &Alert,
        version: FileId,
        Match { tallies, combination, .. }: Match<'_>,
    ) -> Result<(), TooLarge> {
        if let Some(combination) = combination {
            let id = &alert.rule.id;
            let window = rules.get(id).and_then(|rule| rule.first_seen()?.window);
            let bursts = self.bursts.entry(id.clone()).or_insert_with(|| Bursts::new(window));
            self.bytes_of_lines -= bursts.bytes();
            bursts.add(combination, alert.clone(), false, None);
            self.bytes_of_lines += bursts.bytes();
            return self.hold(self.correlator.grown_bytes());
        }
        if tallies.is_empty() {
            return Ok(());
        }
        let &Alert { id, source, record, time, historical, ref file, ref raw, .. } = alert;
        self.bytes_of_lines += BYTES_PER_LINE + file.len() + raw.len();
        self.hold(self.correlator.grown_bytes())?;
        self.lines.push(Line { id, source, file: file.clone(), record, time, raw: raw.clone() });
        // Each line is a batch of its own.
        let line = LinePlace { batch: self.lines.len() as u64, ..LinePlace::default() };
        let file = &format!("{file} {}", version.0);
        let observed = Observed { line, source, file, record, text: raw, time, historical };
        self.correlator.observe(rules, observed, tallies, Timestamp::default());
        Ok(())
    }

    /// Once it has failed, matches are missing, so it always does.
    fn hold(&mut self, bytes_of_windows: usize) -> Result<(), TooLarge> {
        let bytes = self.bytes_of_lines + bytes_of_windows;
        self.is_too_large = self.is_too_large || self.may_hold.as_mut().is_some_and(|may| !may(bytes));
        if self.is_too_large { Err(TooLarge) } else { Ok(()) }
    }

    /// Closes every window.
    fn conclude(&mut self, rules: &RuleSet) -> Result<Vec<Finding>, TooLarge> {
        let horizon = Horizon { unsearched: self.unsearched.clone(), ..Horizon::at(Timestamp::MAX) };
        let first = |it: Burst| Finding {
            alert: it.first,
            window: None,
            combination: Some(it.candidate.combination),
        };
        let bursts = std::mem::take(&mut self.bursts).into_values().flat_map(Bursts::finish);
        let mut findings = Vec::from_iter(bursts.map(first));
        self.hold(self.correlator.grown_bytes())?;
        loop {
            let verdicts = self.correlator.advance(rules, &horizon);
            let bytes_of_windows = self.correlator.bytes();
            self.hold(bytes_of_windows)?;
            for verdict in verdicts {
                let line = self.lines[verdict.line.batch as usize - 1].clone();
                self.bytes_of_lines += size_of::<Finding>() + line.file.len() + line.raw.len();
                self.hold(bytes_of_windows)?;
                findings.push(Finding::from(verdict.with_line(line)));
            }
            if !self.correlator.is_unfinished() {
                findings.sort_by_key(|finding| finding.alert.time);
                return Ok(findings);
            }
        }
    }
}

/// Runs rules over local files exactly as indexing would.
pub struct Trial {
    rules: RuleSet,
    source: Source,
    detector: Detector,
    count: Count,
    is_unwanted: Box<dyn Fn() -> bool + Send>,
}

impl Trial {
    /// `source` gives the settings, and the name that a rule's `sources` are held against.
    pub fn new(rules: &RuleSet, source: &Source) -> Self {
        let detector = Detector::new(rules, source);
        Self {
            rules: rules.clone(),
            source: source.clone(),
            detector,
            count: Count::default(),
            is_unwanted: Box::new(|| false),
        }
    }

    pub fn limit_memory(&mut self, may_hold: MayHold) {
        self.count.may_hold = Some(may_hold);
    }

    /// It is asked after each record, and ends the reading.
    pub fn stop_when(&mut self, is_unwanted: Box<dyn Fn() -> bool + Send>) {
        self.is_unwanted = is_unwanted;
    }

    /// Reports plain matches as they are found. Make `file` with `spoor_records::loose_file`.
    pub fn read(
        &mut self,
        input: impl Read,
        file: Arc<FileRef>,
        mut found: impl FnMut(Finding),
    ) -> Result<FileSummary, ReadError> {
        let mut parser = Parser::default();
        read_file(input, file.clone(), &self.source.settings.read, ReadOptions::default(), |block| {
            for raw in block.records() {
                let record = parser.parse(block, raw);
                self.detector.detect(&record, |matched| {
                    let line = FoundLine {
                        file: &file.key,
                        version: file.id,
                        record: raw.number,
                        time: record.time(),
                        raw: raw.bytes,
                    };
                    let alert = alert(&matched, self.source.id, line);
                    let alerts = matched.alerts;
                    // `finish` says so.
                    let _ = self.count.observe(&self.rules, &alert, file.id, matched);
                    if alerts {
                        found(Finding { alert, window: None, combination: None });
                    }
                });
                if self.count.is_too_large || (self.is_unwanted)() {
                    return ControlFlow::Break(());
                }
            }
            ControlFlow::Continue(())
        })
    }

    /// For [`RuleSet::is_fed`]: a rule that no record reached has not been tested.
    pub fn recognised(&self) -> Vec<LogSource> {
        self.detector.recognised()
    }

    /// What the rules that count or have `first_seen` find in all the files together, oldest first.
    pub fn finish(mut self) -> Result<Vec<Finding>, TooLarge> {
        self.count.conclude(&self.rules)
    }
}

impl Rule {
    /// Whether it matches this line of the source, and goes on doing so under the filter. False too for a line that
    /// cannot be read by itself, such as a table's row.
    pub fn matches_in_spite_of(&self, filter: Self, source: &Source, line: &str) -> bool {
        let (rules, mut matches) = (RuleSet::compile([self.switched_on(), filter]), false);
        let (mut detector, mut parser) = (Detector::new(&rules, source), Parser::default());
        let file = spoor_records::loose_file("line", Timestamp::default());
        let read = read_file(line.as_bytes(), file, &source.settings.read, ReadOptions::default(), |block| {
            block.records().for_each(|raw| detector.detect(&parser.parse(block, raw), |_| matches = true));
            ControlFlow::Continue(())
        });
        read.is_ok() && matches
    }
}

impl RuleSet {
    /// The search that finds exactly the records of this source that the rule matches live, routing, field
    /// names and filters included. For a counting rule, the records that it counts; for a filter, those that
    /// its targets still match. None if the rule is not of this set or can match nothing in the source.
    pub fn backtest_filter(&self, rule: &Rule, source: &Source) -> Option<Expr> {
        let bases = self.base_rules(self.position(rule)?).into_iter();
        let filters: Vec<_> =
            bases.flat_map(|base| self.ways(base, source)).map(|(_, filter)| filter).collect();
        (!filters.is_empty()).then(|| Expr::any(filters))
    }

    /// One filter for each naming of fields under which the source's records can meet the rule.
    fn ways(&self, index: usize, source: &Source) -> Vec<(Names, Expr)> {
        let (rule, tables) = (&self.rules()[index], self.tables(source));
        let mut ways = Vec::new();
        if !rule.reads_source(source) {
            return ways;
        }
        if *rule.logsource() == LogSource::default() {
            ways.push((
                self.names_for(index, &tables.plain_names).clone(),
                self.expr(index, &tables.plain_names).or_as_written(),
            ));
        }
        for family in &tables.families {
            for route in family.routes.iter().filter(|route| route.serves(rule.logsource())) {
                ways.push((
                    route.names.clone(),
                    Expr::all([family.filter(route), self.expr(index, &route.names).or_as_written()]),
                ));
            }
        }
        ways
    }
}

/// Applies a counting rule, or one with `first_seen`, to the results of indexed searches.
pub struct CountingBacktest {
    rules: RuleSet,
    id: String,
    searches: Vec<BacktestSearch>,
    /// A record may be found by several searches for one rule, and counts in the first. Within one search, lines with
    /// the same ID are of different versions of a file.
    counted: HashMap<AlertId, usize>,
    count: Count,
}

#[derive(Clone)]
pub struct BacktestSearch {
    pub source: SourceId,
    pub filter: Expr,
    /// Needed of each line, as `| fields` shows them.
    pub fields: Vec<FieldPath>,
    /// The stages that add some of them.
    additions: String,
    base_rule: usize,
    names: Names,
}

impl BacktestSearch {
    /// Finds at least the lines that have one of these texts.
    pub fn for_lines<'a>(source: SourceId, texts: impl Iterator<Item = &'a str>) -> Self {
        // Any other run of letters may be part of an escape, or of a longer word.
        let is_plain =
            |it: &&str| it.bytes().all(|byte| byte.is_ascii_alphanumeric()) && (1..64).contains(&it.len());
        let of = |text: &str| {
            let mut words = Vec::from_iter(text.split([' ', '"', ',', '=']).filter(is_plain));
            words.sort_by_key(|it| std::cmp::Reverse(it.len()));
            Expr::all(words.into_iter().take(4).map(|it| Expr::anywhere(Test::Pattern(Pattern::word(it)))))
        };
        let (filter, names) = (Expr::any(texts.map(of)), Routing::new(&Default::default()).plain_names());
        Self { source, filter, fields: Vec::new(), additions: String::new(), base_rule: 0, names }
    }

    /// To be run with `filter` in place of its own.
    pub fn query(&self) -> String {
        query_for(&self.additions, self.fields.iter().map(FieldPath::as_str))
    }
}

impl CountingBacktest {
    /// None unless `rule` is of the set, counts or has `first_seen`, and reads only [bound](Rule::is_bound) rules.
    pub fn new(rules: &RuleSet, rule: &Rule, sources: &[Source]) -> Option<Self> {
        let index = rules
            .position(rule)
            .filter(|_| rule.kind() == RuleKind::Counting || rule.first_seen().is_some())
            .filter(|_| rules.bases_of(rule).into_iter().all(Rule::is_bound))?;
        let (rules, mut searches) = (rules.only_for(index), Vec::new());
        for base_rule in rules.base_rules(index) {
            let feeds = &rules.linked.links[base_rule].matches.feeds;
            let steps = rules.rules()[base_rule].body.expr.as_ref().map_or(&[][..], Expr::steps);
            let additions = String::from_iter(LineStep::additions(steps).map(|it| format!(" | {it}")));
            for source in sources {
                for (names, filter) in rules.ways(base_rule, source) {
                    let wanted = feeds.iter().flat_map(|feed| feed.group_by.iter().chain(&feed.fields));
                    let wanted = wanted.chain(rule.first_seen().into_iter().flat_map(|it| it.fields()));
                    let mut fields: Vec<_> = wanted.flat_map(|name| names.fields(name)).collect();
                    fields.sort();
                    fields.dedup();
                    searches.push(BacktestSearch {
                        source: source.id,
                        filter,
                        fields,
                        additions: additions.clone(),
                        base_rule,
                        names,
                    });
                }
            }
        }
        let id = rule.info().id.clone();
        Some(Self { rules, id, searches, counted: HashMap::new(), count: Count::default() })
    }

    pub fn limit_memory(&mut self, may_hold: MayHold) {
        self.count.may_hold = Some(may_hold);
    }

    pub fn first_seen(&self) -> Option<&crate::FirstSeen> {
        self.rules.get(&self.id)?.first_seen()
    }

    /// Run each, and give every line of it to `feed`, in any order.
    pub fn searches(&self) -> &[BacktestSearch] {
        &self.searches
    }

    /// `search` is a position in `searches()`, and `value` reads one of its `fields` from this line.
    pub fn feed(
        &mut self,
        search: usize,
        line: FoundLine<'_>,
        value: impl Fn(&FieldPath) -> Value,
    ) -> Result<(), TooLarge> {
        let (number, search) = (search, &self.searches[search]);
        let read = |name: &str| search.names.read(name, &value);
        let Some(matched) = self.rules.match_of(search.base_rule, read) else { return Ok(()) };
        let alert = alert(&matched, search.source, line);
        // One with `first_seen` has one search of each source, and keeps too few of its lines to note them all.
        if matched.combination.is_some() || *self.counted.entry(alert.id).or_insert(number) == number {
            self.count.observe(&self.rules, &alert, line.version, matched)?;
        }
        Ok(())
    }

    /// In place of `feed`, for a caller that has windows of its own.
    pub fn tallies(&mut self, search: usize, row: &SearchedRow) -> Vec<Tally> {
        let (number, search) = (search, &self.searches[search]);
        let read = |name: &str| search.names.read(name, |field| row.value(field));
        let Some(matched) = self.rules.match_of(search.base_rule, read) else { return Vec::new() };
        let is_alike = |it: &&BacktestSearch| (it.base_rule, it.source) == (search.base_rule, search.source);
        // Lines are remembered only if another search could find them, since nothing bounds their number here.
        let is_repeat = self.searches.iter().filter(is_alike).count() > 1
            && *self.counted.entry(alert(&matched, search.source, row.line()).id).or_insert(number) != number;
        if is_repeat { Vec::new() } else { matched.tallies }
    }

    /// A window that reaches into time that was not searched gets no verdict that more lines could undo.
    pub fn not_searched(&mut self, time: TimeRange) {
        self.count.unsearched.push(time);
    }

    /// Nor does one that is not over at this time, or whose last lines may be on their way.
    pub fn searched_at(&mut self, now: Timestamp) {
        self.not_searched(TimeRange { from: now.minus(GRACE), to: Timestamp::MAX });
    }

    /// After `finish`, how many windows got no verdict for those reasons.
    pub fn not_judged(&self) -> u64 {
        self.count.correlator.doubted().iter().filter(|(id, _)| *id == self.id).map(|(_, count)| count).sum()
    }

    /// Oldest first.
    pub fn finish(&mut self) -> Result<Vec<Finding>, TooLarge> {
        self.count.conclude(&self.rules)
    }
}
