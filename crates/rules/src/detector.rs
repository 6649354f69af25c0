//! Runs a rule set over records as they are indexed.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use spoor_model::{LogSource, RuleInfo, Source};
use spoor_query::{ComputationBuffers, Origin, Readings, Row, exact_field, project_exactly};
use spoor_records::{FieldPath, Record};

use crate::engine::Scratch;
use crate::routing::{Memo, Names, names_as_written};
use crate::set::Tables;
use crate::shared_engines::Engines;
use crate::{AlertGroup, Combination, Rule, RuleSet, Tally};

/// One thread's matcher for one source.
pub struct Detector {
    rules: RuleSet,
    source: Source,
    tables: Arc<Tables>,
    scratch: Scratch,
    /// By family, then route.
    seen: Vec<Vec<bool>>,
    memo: Memo,
    matched: Vec<usize>,
}

/// A rule that matched a record. Reported once for each rule and record.
pub struct Match<'a> {
    pub rule: &'a Arc<RuleInfo>,
    /// False for a rule that only feeds counting rules, and for one with `first_seen`.
    pub alerts: bool,
    pub is_time_guessed: bool,
    pub group: Option<AlertGroup>,
    /// Record these with the match, and give them to [`crate::Correlator::observe`] once it is committed.
    pub tallies: Vec<Tally>,
    /// Of a rule with `first_seen`. The line alerts later, if this turns out to be new.
    pub combination: Option<Combination>,
}

impl Detector {
    pub fn new(rules: &RuleSet, source: &Source) -> Self {
        let tables = rules.tables(source);
        Self {
            rules: rules.clone(),
            source: source.clone(),
            seen: tables.families.iter().map(|family| vec![false; family.routes.len()]).collect(),
            memo: Memo::default(),
            tables,
            scratch: Scratch::default(),
            matched: Vec::new(),
        }
    }

    /// Once it knows a record's schema, it allocates nothing unless a match feeds a counting rule, or its rule has `dedup` or `first_seen`.
    pub fn detect(&mut self, record: &Record<'_>, mut found: impl FnMut(Match<'_>)) {
        let Self { rules, source, tables, scratch, seen, memo, matched } = self;
        matched.clear();
        let mut report = |index: usize, names: &Names| {
            if !matched.contains(&index) {
                matched.push(index);
                let computed = LazyCell::new(|| rules.rules()[index].computed_fields(record));
                let value = |field: &FieldPath| {
                    computed.get(field.as_str()).cloned().unwrap_or_else(|| exact_field(field, record))
                };
                let read = |name: &str| rules.names_for(index, names).read(name, value);
                if let Some(mut matched) = rules.match_of(index, read) {
                    if record.time_is_guessed() {
                        matched.is_time_guessed = true;
                        matched.tallies.iter_mut().for_each(|tally| tally.is_time_guessed = true);
                    }
                    found(matched);
                }
            }
        };
        let reads_source = |index: usize| rules.rules()[index].reads_source(source);
        let mut run = |engines: &Engines, names: &Names| {
            let expr = |index: usize| rules.own_expr(index, names);
            for engine in engines.iter() {
                engine.matches(record, scratch, expr, reads_source, |index| report(index, names));
            }
        };
        run(rules.plain_engines(tables, record), &tables.plain_names);
        tables.router.route(&tables.families, record, memo, |family, route| {
            seen[family][route] = true;
            let names = &tables.families[family].routes[route].names;
            run(rules.route_engines(tables, family, route, record), names);
        });
    }

    /// The log sources of the records seen so far, sorted.
    pub fn recognised(&self) -> Vec<LogSource> {
        let routes = self.tables.families.iter().flat_map(|family| &family.routes);
        let seen = routes.zip(self.seen.iter().flatten()).filter(|(route, seen)| **seen && !route.is_guest);
        seen.flat_map(|(route, _)| &route.kinds).collect::<BTreeSet<_>>().into_iter().cloned().collect()
    }
}

impl Rule {
    /// What its `eval` and `parse` add to a record that it matched, as a backtest's search gives them.
    fn computed_fields(&self, record: &Record<'_>) -> Row {
        let (Some(computation), mut buffers) = (self.additions(), ComputationBuffers::default()) else {
            return Row::new();
        };
        let context = computation.run(record, Origin::default(), &mut buffers).ok().flatten();
        context.map(|context| project_exactly(computation.fields(), record, context)).unwrap_or_default()
    }
}

impl RuleSet {
    /// A native rule with no log source is a search, so it reads fields as a search does, with no field map.
    pub(crate) fn names_for<'a>(&self, index: usize, names: &'a Names) -> &'a Names {
        if self.linked.rules[index].is_a_search() { names_as_written() } else { names }
    }

    /// None if nothing would come of the match.
    pub(crate) fn match_of(
        &self,
        index: usize,
        read: impl Fn(&str) -> Readings<Vec<String>>,
    ) -> Option<Match<'_>> {
        let output = &self.linked.links[index].matches;
        let tallies: Vec<_> = output.feeds.iter().flat_map(|feed| feed.tallies(&read)).collect();
        let rule = &self.rules()[index];
        let group = if output.alerts { rule.group_of_record(&read) } else { None };
        let combination = rule.first_seen().filter(|_| output.alerts).and_then(|it| it.combination(&read));
        let alerts = output.alerts && rule.first_seen().is_none();
        let is_of_use = alerts || !tallies.is_empty() || combination.is_some();
        is_of_use.then(|| Match {
            rule: rule.info(),
            alerts,
            is_time_guessed: false,
            group,
            tallies,
            combination,
        })
    }
}
