//! What a caller may know of the saved rules. To a limited token, a rule that names another source does not exist.

use spoor_rules::{Rule, RuleSet};

use crate::access::{AUDIT_SOURCE, Caller};

pub(crate) fn visible<'a>(rules: &'a RuleSet, caller: &Caller, id: &str) -> Option<&'a Rule> {
    let may_read = |source: &str| caller.sources.is_none() || caller.may_read(source);
    rules.get(id).filter(|rule| !rules.names_other_source(rule, &may_read))
}

/// A rule that does not run has no known sources, so it is hidden too.
pub(crate) fn is_hidden(rules: &RuleSet, caller: &Caller, id: &str) -> bool {
    caller.sources.is_some() && visible(rules, caller, id).is_none()
}

/// The rules that the caller's drafts may name or replace.
pub(crate) fn under_drafts(rules: RuleSet, caller: &Caller) -> RuleSet {
    if caller.sources.is_some() { rules.limited_to(|source| caller.may_read(source)) } else { rules }
}

/// A rule that reads the audit log, before or after the change, and whose alerts the change may bear on.
pub(crate) fn audit_rule_affected(saved: &RuleSet, drafts: &[Rule], removed: Option<&str>) -> Option<String> {
    let ids = drafts.iter().map(|draft| &*draft.info().id).chain(removed);
    let replaced = Vec::from_iter(ids.filter_map(|id| saved.get(id).cloned()));
    [(saved, &replaced[..]), (&saved.overlaid(drafts), drafts)].into_iter().find_map(|(rules, changed)| {
        let reads_audit = |rule| rules.names_other_source(rule, &|source| source != AUDIT_SOURCE);
        rules.decided_by(changed).into_iter().find(|id| rules.get(id).is_some_and(reads_audit))
    })
}
