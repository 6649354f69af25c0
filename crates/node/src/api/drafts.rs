//! How a query or a rule would be read, for programs that edit them. Nothing is searched or saved.

use std::collections::{HashMap, HashSet};

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;
use spoor_query::Outline;
use spoor_rules::{Allowance, Rule, RuleKind, RuleSet};
use spoor_search::{SearchError, SearchRequest};

use super::body::{Input, Queued};
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;
use crate::rule_trial::check_number;
use crate::searches::on_behalf_of;

#[derive(Serialize)]
pub(super) struct Outlined {
    #[serde(flatten)]
    outline: Outline,
    from: Option<Timestamp>,
    to: Option<Timestamp>,
}

pub(super) async fn outline(
    State(node): Shared,
    caller: Caller,
    Input(mut request): Input<SearchRequest>,
) -> Reply<Json<Outlined>> {
    node.catalog.expand_sources(&caller, &mut request.sources).await?;
    let request = on_behalf_of(&caller, request)?;
    let outline = node.searcher.read_query(&request, spoor_query::outline).await?;
    let outline = outline.map_err(SearchError::Parse).map_err(ApiError::in_query(&request.query))?;
    Ok(Json(Outlined { outline, from: request.from, to: request.to }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Draft {
    #[serde(default)]
    texts: Vec<String>,
    #[serde(default)]
    remove: HashSet<String>,
    // Off by default, so that an editor hears of a broken rule. It gives a plan for the sound rules of a batch,
    // which was not measured. Set it if the broken ones are reported anyway, as by `rule add`. See
    // journal/bugs/rule_add_silences_or_doubles.md.
    #[serde(default)]
    skip_unreadable: bool,
}

impl Draft {
    fn load(&self, saved: &RuleSet) -> anyhow::Result<Vec<Rule>> {
        let allowance = Allowance::default();
        let loaded = self
            .texts
            .iter()
            .flat_map(|text| spoor_rules::load_over(text.as_bytes(), &allowance, |id| saved.get(id)));
        let rules =
            loaded.filter(|rule| rule.is_ok() || !self.skip_unreadable).collect::<Result<Vec<_>, _>>()?;
        anyhow::ensure!(!rules.is_empty() || !self.remove.is_empty(), "it holds no rule");
        check_number(&rules).map(|()| rules)
    }
}

#[derive(Serialize)]
pub(super) struct RulePlan {
    ids: Vec<String>,
    /// The rules that alert now, or are new, and would then only feed correlations.
    silenced: Vec<String>,
    /// The rules that only feed correlations now, and would then alert on each of their matches.
    unsilenced: Vec<String>,
    /// On the parts of the drafts' queries that probably do not say what was meant.
    hints: Vec<String>,
    /// Each new rule that differs from a saved one in its title alone, with that one.
    doubled: Vec<(String, String)>,
    /// The rules of an earlier release that would no longer read their sources' field maps.
    unmapped: Vec<String>,
}

pub(super) async fn plan_rules(
    State(node): Shared,
    caller: Caller,
    Queued(draft, _upload): Queued<Draft>,
) -> Reply<Json<RulePlan>> {
    caller.require_rule_changes()?;
    let snapshot = node.catalog.confirmed(&caller).await?;
    let saved = node.alerts.rules().as_written(&snapshot).await?;
    let mapped = snapshot.sources().filter(|state| !state.source.settings.field_map.is_empty());
    let mapped = Vec::from_iter(mapped.flat_map(|state| state.source.names()).cloned());
    let plan = move || draft.load(&saved).map(|drafts| RulePlan::of(&saved, &drafts, &draft.remove, &mapped));
    let plan = node.searcher.work_on_rules(&caller.name, plan).await?;
    plan.map(Json).map_err(|error| ApiError::invalid(format!("{error:#}")))
}

impl RulePlan {
    fn of(saved: &RuleSet, drafts: &[Rule], remove: &HashSet<String>, mapped_sources: &[String]) -> Self {
        let mut next = saved.overlaid(drafts);
        if !remove.is_empty() {
            next =
                RuleSet::compile(next.rules().iter().filter(|it| !remove.contains(&it.info().id)).cloned());
        }
        let is_unsilenced = |rule: &&Rule| {
            let was_silent = |old: &Rule| old.is_enabled() && !saved.alerts_by_itself(old);
            saved.get(&rule.info().id).is_some_and(was_silent) && next.alerts_by_itself(rule)
        };
        let is_silenced = |rule: &&Rule| {
            let could_alert = rule.is_enabled() && rule.kind() != RuleKind::Filter;
            let did = saved.get(&rule.info().id).is_none_or(|old| saved.alerts_by_itself(old));
            could_alert && did && !next.alerts_by_itself(rule)
        };
        let loses_map = |old: &Rule, new: &Rule| {
            old.is_inherited()
                && new.is_a_search()
                && new.query().is_some()
                && mapped_sources.iter().any(|source| new.reads(source))
        };
        let is_unmapped = |rule: &&Rule| saved.get(&rule.info().id).is_some_and(|old| loses_map(old, rule));
        let id = |rule: &Rule| rule.info().id.clone();
        let ids = Vec::from_iter(drafts.iter().map(id));
        let offered = HashSet::<_>::from_iter(&ids);
        let others = saved.rules().iter().filter(|old| !offered.contains(&old.info().id));
        let others = HashMap::<_, _>::from_iter(others.filter_map(|old| Some((old.without_title()?, old))));
        let new = drafts.iter().filter(|rule| saved.get(&rule.info().id).is_none());
        let twin = |new: &Rule| others.get(&new.without_title()?).filter(|old| !loses_map(old, new));
        Self {
            doubled: new.filter_map(|rule| Some((id(rule), id(twin(rule)?)))).collect(),
            ids,
            unmapped: next.rules().iter().filter(is_unmapped).map(id).collect(),
            unsilenced: next.rules().iter().filter(is_unsilenced).map(id).collect(),
            hints: drafts.iter().flat_map(Rule::hints).collect(),
            silenced: next.rules().iter().filter(is_silenced).map(id).collect(),
        }
    }
}

#[test]
fn a_plan_takes_no_rule_for_doubled_that_finds_other_lines() {
    let rule = |text: &str| Rule::restore(text, 1).unwrap();
    let is_doubled = |saved, draft, mapped: &[String]| {
        !RulePlan::of(&RuleSet::compile([saved]), &[rule(draft)], &HashSet::new(), mapped).doubled.is_empty()
    };
    for (old, new, expected) in [
        ("{\ntitle: A, query: alpha\n}", "{\ntitle: B, query: beta\n}", false),
        ("title: A\nquery: >\n  \"a\n  b\"", "title: B\nquery: >\n  \"a\n\n  b\"", false),
        ("{title: A, query: alpha}", "{title: B, query: alpha}", true),
        ("title: A\nquery: alpha", "title: >\n  B\nquery: alpha # as before", true),
    ] {
        assert_eq!(is_doubled(rule(old), new, &[]), expected, "{new}");
    }
    let (inherited, new) = (|| rule("title: A\nquery: user=ann").inherited(), "title: B\nquery: user=ann");
    assert!(is_doubled(inherited(), new, &[]) && !is_doubled(inherited(), new, &["app".to_owned()]));
}

#[test]
fn a_plan_names_the_old_rule_that_a_new_query_takes_off_a_field_map() {
    let rule = |text: &str| Rule::restore(&format!("id: r\n{text}"), 1).unwrap();
    let unmapped = |saved, draft, mapped: &[String]| {
        RulePlan::of(&RuleSet::compile([saved]), &[rule(draft)], &HashSet::new(), mapped).unmapped
    };
    let (old, mapped) = (|| rule("query: user=ann").inherited(), ["app".to_owned()]);
    assert_eq!(unmapped(old(), "query: user=bob", &mapped), ["r"]);
    assert!(unmapped(old(), "query: user=bob", &[]).is_empty());
    assert!(unmapped(old(), "level: high\nquery: user=ann", &mapped).is_empty());
    assert!(unmapped(rule("query: user=ann"), "query: user=bob", &mapped).is_empty());
}
