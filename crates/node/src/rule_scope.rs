//! What a caller may know of the saved rules. To a limited token, a rule that names another source does not exist.

use std::collections::BTreeSet;

use spoor_alerts::{AlertsError, RuleBook};
use spoor_model::RuleInfo;
use spoor_rules::{EXCEPTION_PREFIX, Rule, RuleKind, RuleSet};

use crate::access::{AUDIT_SOURCE, Caller, Role};
use crate::error::ApiError;
use crate::state::Node;

pub(crate) fn visible<'a>(rules: &'a RuleSet, caller: &Caller, id: &str) -> Option<&'a Rule> {
    // It has values of a line of any source that its rule reads.
    let is_exception = caller.sources.is_some() && id.starts_with(EXCEPTION_PREFIX);
    let reads_other = |rule| rules.names_other_source(rule, &|source| caller.may_read(source));
    rules.get(id).filter(|rule| !may_be_hidden(caller, id) || !is_exception && !reads_other(rule))
}

/// An unlimited token sees the rules on the audit log, but not the values that an exception took from it.
fn may_be_hidden(caller: &Caller, id: &str) -> bool {
    caller.sources.is_some() || caller.role != Role::Admin && id.starts_with(EXCEPTION_PREFIX)
}

/// A rule that does not run has no known sources, so it is hidden too.
pub(crate) fn is_hidden(rules: &RuleSet, caller: &Caller, id: &str) -> bool {
    may_be_hidden(caller, id) && visible(rules, caller, id).is_none()
}

/// So is an earlier version: which sources it reached through other rules is no longer known.
pub(crate) fn hides_version(rules: &RuleSet, caller: &Caller, id: &str, version: u32) -> bool {
    is_hidden(rules, caller, id)
        || caller.sources.is_some() && rules.get(id).is_none_or(|rule| rule.info().version != version)
}

/// The rules that the caller's drafts may name or replace, and that bear on their tests.
pub(crate) fn under_drafts(rules: RuleSet, caller: &Caller) -> RuleSet {
    let is_shown = |rule: &&Rule| !is_hidden(&rules, caller, &rule.info().id);
    match rules.rules().iter().all(|rule| is_shown(&rule)) {
        true => rules,
        false => RuleSet::compile(rules.rules().iter().filter(is_shown).cloned()),
    }
}

/// The stand-in for a lost alert does not say which sources that was made from, so its rule must show it.
pub(crate) fn may_see_stand_in(rules: &RuleSet, caller: &Caller, id: &str) -> bool {
    let Some(rule) = rules.get(id) else {
        return caller.sources.is_none() || id.starts_with(RuleInfo::OF_A_LIST);
    };
    let is_of_one_line = rule.kind() != RuleKind::Counting && !rule.searches();
    let is_confined = rules.bases_of(rule).into_iter().all(|base| !base.sources().is_empty());
    is_of_one_line
        || (caller.sources.is_none() || is_confined || !rule.sources().is_empty())
            && !rules.names_other_source(rule, &|source| caller.may_read(source))
}

/// A rule on the audit log sends its lines on and counts them, and one that is changed stops watching it. So these
/// are an administrator's business.
pub(crate) fn book_for(book: &RuleBook, caller: &Caller) -> RuleBook {
    if caller.role == Role::Admin { book.clone() } else { book.guarded(keep_off_audit_log) }
}

/// A list decides the alerts of the rules that name it, as their filters do.
pub(crate) async fn check_list_change(node: &Node, caller: &Caller, list: &str) -> Result<(), ApiError> {
    if caller.role == Role::Admin {
        return Ok(());
    }
    let rules = node.alerts.rules().as_written(&*node.catalog.confirmed(caller).await?).await?;
    let refusal = bearing_on_audit_log(&rules, |rule| rule.lists().iter().any(|(name, _)| name == list));
    refusal.map_or(Ok(()), |reason| Err(AlertsError::Forbidden(reason).into()))
}

/// Rules that seem lost may only be unreadable for now, and nothing tells which of them read the audit log.
pub(crate) fn check_replacing_lost(caller: &Caller) -> Result<(), ApiError> {
    match caller.role {
        Role::Admin => Ok(()),
        _ => Err(AlertsError::Forbidden("replacing lost rules needs the admin role".to_owned()).into()),
    }
}

/// Forbids a change that may bear on the alerts of a rule that reads the audit log, before or after it.
fn keep_off_audit_log(before: &RuleSet, after: &RuleSet, adopted: &BTreeSet<&String>) -> Option<String> {
    [(before, after), (after, before)].into_iter().find_map(|(rules, other)| {
        bearing_on_audit_log(rules, |rule| {
            let (id, version) = (&rule.info().id, rule.info().version);
            adopted.contains(id) || other.get(id).is_none_or(|it| it.info().version != version)
        })
    })
}

fn bearing_on_audit_log(rules: &RuleSet, is_changed: impl Fn(&Rule) -> bool) -> Option<String> {
    let changed = Vec::from_iter(rules.rules().iter().filter(|rule| is_changed(rule)).cloned());
    let reads_audit = |rule| rules.names_other_source(rule, &|source| source != AUDIT_SOURCE);
    let id = rules.decided_by(&changed).into_iter().find(|id| rules.get(id).is_some_and(reads_audit))?;
    Some(format!("this bears on `{id}`, which reads the audit log, so it needs the admin role"))
}
