//! All the rules that run together, and their matching tables.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use spoor_model::{LogSource, Source};
use spoor_query::{Expr, Lists};
use spoor_records::Record;

use crate::counting::{Counting, stable_hash};
use crate::link::{Linked, Output, link};
use crate::routing::{Family, Names, Route, Router, Routing, is_recognisable};
use crate::shared_engines::{Engines, SharedEngines};
use crate::{Refusal, Rule, RuleKind};

/// Cheap to clone and to share between threads. Matching tables are built on first use.
#[derive(Clone, Default)]
pub struct RuleSet {
    pub(crate) linked: Arc<Linked>,
    /// In one shard's view of the rules, the counting rules that are another shard's, and whether they alert there.
    pub(crate) copies: Arc<BTreeMap<usize, bool>>,
    tables: Arc<Mutex<HashMap<Routing, Arc<Tables>>>>,
    shared: Arc<SharedEngines>,
}

/// The rules as they apply to the sources of one routing.
pub(crate) struct Tables {
    pub families: Vec<Family>,
    pub router: Router,
    /// By family, then route.
    routed_rules: Vec<Vec<OnceLock<Engines>>>,
    /// For the rules with no log source.
    pub plain_names: Names,
    plain_rules: OnceLock<Engines>,
}

impl RuleSet {
    pub fn compile(rules: impl IntoIterator<Item = Rule>) -> Self {
        Self::of(link(rules))
    }

    pub(crate) fn of(linked: Linked) -> Self {
        Self { linked: Arc::new(linked), ..Self::default() }
    }

    /// With these lists in the rules that name them. It shares the engines that run none of those, so a list
    /// that changes does not cost the Sigma rules theirs.
    pub fn with_lists(&self, lists: &Lists) -> Self {
        let has_lists = |rule: &Rule| !rule.lists_to_bind().is_empty();
        let mut linked = Linked::clone(&self.linked);
        for rule in linked.rules.iter_mut().filter(|rule| has_lists(rule)) {
            *rule = rule.with_lists(lists);
        }
        let shared = self.shared.without(|index| has_lists(&linked.rules[index])).into();
        Self { shared, copies: self.copies.clone(), ..Self::of(linked) }
    }

    /// The rules that run.
    pub fn rules(&self) -> &[Rule] {
        &self.linked.rules
    }

    pub fn get(&self, id: &str) -> Option<&Rule> {
        self.linked.by_id.get(id).map(|&index| &self.linked.rules[index])
    }

    /// Rules left out because of how they fit with the rest, such as a correlation of an unknown rule.
    /// Before saving or removing rules, compile the outcome and refuse what is new here.
    pub fn refusals(&self) -> &[Refusal] {
        &self.linked.refusals
    }

    /// False for a filter, and for a rule that only feeds correlations.
    pub fn alerts_by_itself(&self, rule: &Rule) -> bool {
        self.position(rule).is_some_and(|index| match rule.kind() {
            RuleKind::Filter => false,
            RuleKind::Scheduled => rule.is_enabled(),
            RuleKind::Counting => self.linked.links[index].findings.alerts,
            RuleKind::Sigma | RuleKind::Native => self.linked.links[index].matches.alerts,
        })
    }

    /// Whether records of this source can reach the rule, given the log sources recognised in it.
    /// A counting rule or a filter is fed if any rule that it names is.
    pub fn is_fed(&self, rule: &Rule, source: &Source, recognised: &[LogSource]) -> bool {
        if rule.schedule().is_some() {
            return rule.is_enabled() && rule.reads_source(source);
        }
        let tables = self.tables(source);
        let is_fed = |index: usize| {
            let rule = &self.linked.rules[index];
            let mut routes = tables.families.iter().flat_map(|family| &family.routes);
            rule.is_enabled()
                && rule.reads_source(source)
                && (*rule.logsource() == LogSource::default()
                    || routes.any(|route| route.is_known_to_serve(rule.logsource(), recognised)))
        };
        self.position(rule).is_some_and(|index| self.base_rules(index).into_iter().any(is_fed))
    }

    /// Whether any record that the source could hold would be matched against the rule.
    pub(crate) fn may_reach(&self, rule: &Rule, source: &Source) -> bool {
        let is_routed = || {
            let tables = self.tables(source);
            tables.families.iter().flat_map(|family| &family.routes).any(|it| it.serves(rule.logsource()))
        };
        rule.reads_source(source)
            && (source.settings.logsource.is_none()
                || *rule.logsource() == LogSource::default()
                || is_routed())
    }

    /// Whether no record is ever recognised as a kind that the rule reads, so that a source must be told.
    pub fn needs_logsource(&self, rule: &Rule) -> bool {
        let bases = self.bases_of(rule);
        !bases.is_empty() && !bases.iter().any(|base| is_recognisable(base.logsource()))
    }

    pub(crate) fn position(&self, rule: &Rule) -> Option<usize> {
        self.linked.by_id.get(&rule.info().id).copied()
    }

    /// The rules that match records on behalf of this one; itself, if it does so.
    pub(crate) fn base_rules(&self, index: usize) -> Vec<usize> {
        self.linked.below(index).into_iter().filter(|&at| self.linked.matches_records(at)).collect()
    }

    /// About what a backtest's searches of this source take, each of which holds its rule's filters anew.
    pub fn backtest_bytes(&self, rule: &Rule, source: &Source) -> usize {
        let (tables, rules) = (self.tables(source), self.rules());
        let routes = tables.families.iter().flat_map(|family| &family.routes);
        let namings = Vec::from_iter(routes.map(|route| (route, route.names.fields("field").len())));
        let bytes = |index: usize| {
            let logsource = rules[index].logsource();
            let served = namings.iter().filter(|(route, _)| route.serves(logsource));
            let copies = served.map(|(_, places)| places).sum::<usize>()
                + usize::from(*logsource == LogSource::default());
            let filters = self.linked.links[index].filters.iter();
            copies * filters.chain([&index]).map(|&at| rules[at].expr_bytes()).sum::<usize>()
        };
        let bases = self.position(rule).map(|index| self.base_rules(index)).unwrap_or_default();
        bases.into_iter().filter(|&index| rules[index].reads_source(source)).map(bytes).sum()
    }

    /// A rule's expression with its filters, under the names of the records.
    pub(crate) fn expr(&self, index: usize, names: &Names) -> Expr {
        let parts = [index].into_iter().chain(self.linked.links[index].filters.iter().copied());
        Expr::all(parts.map(|at| self.own_expr(at, names)))
    }

    /// Changes with anything that decides which of a source's lines the rule matches.
    pub fn meaning_with_filters(&self, rule: &Rule) -> u64 {
        let filters = self.position(rule).into_iter().flat_map(|at| &self.linked.links[at].filters);
        stable_hash(&(rule.text(), Vec::from_iter(filters.map(|&at| self.rules()[at].text()))))
    }

    /// What a line of this source must meet to alert for the watched list whose alerts have this rule. As in a rule, a
    /// reading never excuses a line.
    pub fn filters_of_list(&self, rule: &str, source: &Source) -> Expr {
        let filters = self.linked.list_filters.get(rule).into_iter().flatten();
        let filters = filters.filter(|&&at| self.rules()[at].is_enabled());
        Expr::all(filters.map(|&at| self.own_expr(at, &self.tables(source).plain_names))).or_as_written()
    }

    pub(crate) fn counting_in_order(&self) -> impl Iterator<Item = (&Rule, &Counting, &Output)> {
        self.linked.counting_order.iter().filter_map(|&index| {
            let rule = &self.linked.rules[index];
            Some((rule, rule.body.counting.as_ref()?, &self.linked.links[index].findings))
        })
    }

    pub(crate) fn tables(&self, source: &Source) -> Arc<Tables> {
        let build = |routing: &Routing| {
            let families = routing.families();
            let unbuilt = |family: &Family| family.routes.iter().map(|_| OnceLock::new()).collect();
            Arc::new(Tables {
                router: Router::new(&families),
                routed_rules: families.iter().map(unbuilt).collect(),
                families,
                plain_names: routing.plain_names(),
                plain_rules: OnceLock::new(),
            })
        };
        self.tables.lock().entry(Routing::new(&source.settings)).or_insert_with_key(build).clone()
    }

    pub(crate) fn plain_engines<'a>(&self, tables: &'a Tables, example: &Record<'_>) -> &'a Engines {
        let is_plain = |logsource: &LogSource| *logsource == LogSource::default();
        tables.plain_rules.get_or_init(|| self.engines(&tables.plain_names, is_plain, example))
    }

    pub(crate) fn route_engines<'a>(
        &self,
        tables: &'a Tables,
        family: usize,
        route: usize,
        example: &Record<'_>,
    ) -> &'a Engines {
        tables.routed_rules[family][route].get_or_init(|| {
            let route: &Route = &tables.families[family].routes[route];
            self.engines(&route.names, |logsource| route.serves(logsource), example)
        })
    }

    fn engines(&self, names: &Names, serves: impl Fn(&LogSource) -> bool, example: &Record<'_>) -> Engines {
        self.shared.of_route(&self.linked, names, serves, |index| self.own_expr(index, names), example)
    }

    /// A rule's expression without its filters, under the names of the records.
    pub(crate) fn own_expr(&self, index: usize, names: &Names) -> Expr {
        let rule = &self.rules()[index];
        let mut expr = rule.expr().map_or(Expr::FALSE, |it| self.names_for(index, names).apply(&it));
        if matches!(rule.kind(), RuleKind::Sigma | RuleKind::Filter) {
            crate::sigma::with_null_as_text(&mut expr);
        }
        expr
    }
}
