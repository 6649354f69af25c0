//! The saved rules as someone trying a rule needs them: with drafts laid over, or cut to what a reader may see.

use std::collections::{BTreeMap, BTreeSet};

use crate::link::Linked;
use crate::{EVERY_SOURCE, Rule, RuleKind, RuleSet};

impl RuleSet {
    /// The set as it would be if these were saved.
    pub fn overlaid(&self, drafts: &[Rule]) -> Self {
        let saved = self.rules().iter().map(|rule| (&rule.info().id, rule.clone()));
        let all = saved.chain(
            drafts.iter().map(|rule| (&rule.info().id, rule.clone().replacing(self.get(&rule.info().id)))),
        );
        Self::compile(all.collect::<BTreeMap<_, _>>().into_values())
    }

    /// The same rules, of which none feeds a correlation but this one and those below it. None but this alerts.
    pub(crate) fn only_for(&self, index: usize) -> Self {
        let (below, mut linked) = (self.linked.below(index), Linked::clone(&self.linked));
        for (at, links) in linked.links.iter_mut().enumerate() {
            links.findings.alerts &= at == index;
            for output in [&mut links.matches, &mut links.findings] {
                output.feeds.retain(|feed| below.contains(&linked.by_id[&feed.rule]));
            }
        }
        Self::of(linked)
    }

    /// Whether the rule, or any that it names, names a source that fails the test. One that searches and names none
    /// searches all at once, and so names [`EVERY_SOURCE`].
    pub fn names_other_source(&self, rule: &Rule, may_read: &impl Fn(&str) -> bool) -> bool {
        if rule.searches() && rule.sources().is_empty() {
            return !may_read(EVERY_SOURCE);
        }
        let names_none = rule.kind() == RuleKind::Filter && rule.body.targets.is_empty();
        let named = self.position(rule).filter(|_| !names_none).map(|index| self.base_rules(index));
        let rules = named.iter().flatten().map(|&index| &self.rules()[index]);
        rules.chain([rule]).flat_map(Rule::sources).any(|source| !may_read(source))
    }

    /// The rules that match records on behalf of this one; itself, if it does so.
    pub fn bases_of(&self, rule: &Rule) -> Vec<&Rule> {
        let bases = self.position(rule).map(|index| self.base_rules(index)).unwrap_or_default();
        bases.into_iter().map(|index| &self.rules()[index]).collect()
    }

    /// The IDs of the rules whose alerts these decide: themselves, a filter's targets, and correlations of either.
    pub fn decided_by(&self, rules: &[Rule]) -> BTreeSet<String> {
        let filters = rules.iter().filter(|rule| rule.kind() == RuleKind::Filter);
        let own = rules.iter().chain(filters.flat_map(|filter| self.bases_of(filter)));
        let mut ids: BTreeSet<_> = own.map(|rule| rule.info().id.clone()).collect();
        for &index in &self.linked.counting_order {
            let id = |index: usize| &self.rules()[index].info().id;
            if self.linked.links[index].inputs.iter().any(|&input| ids.contains(id(input))) {
                ids.insert(id(index).clone());
            }
        }
        ids
    }

    /// Those of the rules that none of the others counts, filters aside.
    pub fn outermost<'a>(&self, rules: &'a [Rule]) -> Vec<&'a Rule> {
        let counting = rules.iter().filter(|rule| rule.kind() == RuleKind::Counting);
        let inputs =
            |index: usize| self.linked.links[index].inputs.iter().filter(move |input| **input != index);
        let counted: BTreeSet<_> = counting.filter_map(|rule| self.position(rule)).flat_map(inputs).collect();
        let is_counted = |rule: &Rule| self.position(rule).is_some_and(|index| counted.contains(&index));
        rules.iter().filter(|rule| rule.kind() != RuleKind::Filter && !is_counted(rule)).collect()
    }
}
