//! Resolves the references between rules: filters to their targets, counting rules to their inputs.

use std::collections::{BTreeSet, HashMap, HashSet};

use spoor_model::RuleInfo;

use crate::counting::{Counting, Direction, Feed, MAX_INPUTS, stable_hash};
use crate::life::Life;
use crate::routing::is_part_of;
use crate::{Refusal, Rule, RuleKind};

/// What becomes of a rule's matches. For a counting rule, of its findings.
#[derive(Clone, Default)]
pub struct Output {
    pub alerts: bool,
    pub feeds: Vec<Feed>,
    /// Those of which one end is disabled. A rebuild gives them what they had carried.
    pub dormant_feeds: Vec<Feed>,
}

/// Rules are named by their position in `Linked::rules`.
#[derive(Clone, Default)]
pub struct Links {
    pub filters: Vec<usize>,
    /// A counting rule's inputs (a native one is its own), or a filter's targets.
    pub inputs: Vec<usize>,
    /// By input: a hash of what `aliases` make of a correlation's `group-by`, if they change it.
    renamings: Vec<Option<u64>>,
    /// Of the records that match the rule's expression.
    pub matches: Output,
    /// Of a counting rule's windows.
    pub findings: Output,
    /// Of a counting rule. Matches that were tallied under another shape mean something else, and are not counted.
    pub shape: Option<u64>,
    /// What earlier versions took for its shape.
    pub outline: Option<u64>,
    /// Of a saved counting rule. It decides the shape.
    pub life: Life,
}

#[derive(Clone, Default)]
pub struct Linked {
    pub rules: Vec<Rule>,
    pub links: Vec<Links>,
    pub by_id: HashMap<String, usize>,
    /// By ID and by name.
    by_reference: HashMap<String, BTreeSet<usize>>,
    /// Counting rules, each after those it reads.
    pub counting_order: Vec<usize>,
    pub refusals: Vec<Refusal>,
    /// The filters that name each watched list, by the ID that its alerts have for their rule.
    pub list_filters: HashMap<String, Vec<usize>>,
}

const MAX_CHAIN: usize = 8;
/// The filters with `rules: any`, times the rules that each is held against.
const MAX_FILTER_PAIRS: usize = 10_000_000;
/// What all correlations name in `rules`, each with all that those below it name. Every round of counting follows them.
const MAX_REACH: usize = 1_000_000;

pub fn link(rules: impl IntoIterator<Item = Rule>) -> Linked {
    let mut seen = HashSet::new();
    let (mut rules, twins): (Vec<_>, Vec<_>) =
        rules.into_iter().partition(|rule| seen.insert(rule.info().id.clone()));
    let mut refusals: Vec<_> =
        twins.iter().map(|rule| rule.refusal("another rule has this ID".into())).collect();
    // Leaving a rule out may break those that name it, so go round until all that remain fit.
    loop {
        let mut linked = Linked::unlinked(rules);
        let broken = linked.resolve();
        if broken.is_empty() {
            linked.fill_in_shapes();
            linked.switch_off_disabled();
            return Linked { refusals, ..linked };
        }
        rules = linked.rules;
        let ids = HashSet::<_>::from_iter(broken.iter().filter_map(|refusal| refusal.rule.as_ref()));
        rules.retain(|rule| !ids.contains(&rule.info().id));
        refusals.extend(broken);
    }
}

impl Linked {
    fn unlinked(rules: Vec<Rule>) -> Self {
        let alone = Output { alerts: true, ..Output::default() };
        let links = Links { matches: alone.clone(), findings: alone, ..Links::default() };
        let by_id = rules.iter().enumerate().map(|(index, rule)| (rule.info().id.clone(), index)).collect();
        let mut by_reference = HashMap::<_, BTreeSet<_>>::new();
        for (index, rule) in rules.iter().enumerate() {
            for reference in rule.body.name.iter().chain([&rule.info().id]) {
                by_reference.entry(reference.clone()).or_default().insert(index);
            }
        }
        Self { links: vec![links; rules.len()], by_id, by_reference, rules, ..Self::default() }
    }

    fn resolve(&mut self) -> Vec<Refusal> {
        let mut broken = Vec::new();
        let mut generated = Vec::new();
        let matching = Vec::from_iter((0..self.rules.len()).filter(|&at| self.matches_records(at)));
        let mut pairs = 0;
        for (index, rule) in self.rules.clone().iter().enumerate() {
            let outcome = match &rule.body.counting {
                Some(counting) => self.link_counting(index, counting, &mut generated),
                None if rule.kind() == RuleKind::Filter => {
                    self.link_filter(index, rule, &matching, &mut pairs)
                }
                None => Ok(()),
            };
            broken.extend(outcome.err().map(|reason| rule.refusal(reason)));
        }
        generated.into_iter().for_each(|input| self.output(input).alerts = true);
        // Also if some are broken, or a long chain would take a round for each of its links.
        broken.extend(self.order_counting());
        broken.extend(self.refuse_multiplying());
        broken
    }

    /// For the rules that have no [`Life`] yet. Stored tallies have these shapes, so they must never change.
    fn fill_in_shapes(&mut self) {
        for &index in &self.counting_order {
            let of_input = |&input: &usize| {
                let body = &self.rules[input].body;
                let inner = body.counting.as_ref().filter(|_| input != index).map(|inner| {
                    let bounds = inner.bounds.iter().map(|(it, bound)| (it, bound.normalized().to_string()));
                    (self.links[input].shape, inner.span, Vec::from_iter(bounds))
                });
                (&body.expr, &body.logsource, &body.sources, inner)
            };
            let inputs = Vec::from_iter(self.links[index].inputs.iter().map(of_input));
            self.links[index].shape = Some(stable_hash(&(self.links[index].outline, inputs)));
        }
        let shapes = Vec::from_iter(self.links.iter().map(|links| links.shape.unwrap_or_default()));
        for links in &mut self.links {
            let feeds = links.matches.feeds.iter_mut().chain(&mut links.findings.feeds);
            feeds.for_each(|feed| feed.shape = shapes[self.by_id[&feed.rule]]);
        }
    }

    /// Last, so that they can still be named.
    fn switch_off_disabled(&mut self) {
        let (rules, by_id) = (&self.rules, &self.by_id);
        for (links, rule) in self.links.iter_mut().zip(rules) {
            links.filters.retain(|&filter| rules[filter].is_enabled());
            for output in [&mut links.matches, &mut links.findings] {
                output.alerts &= rule.is_enabled();
                let is_live = |feed: &Feed| rule.is_enabled() && rules[by_id[&feed.rule]].is_enabled();
                (output.feeds, output.dormant_feeds) = output.feeds.drain(..).partition(is_live);
            }
        }
    }

    /// An ID does not win over a name, or saving one rule would redirect those that name another.
    fn find(&self, reference: &str, named_by: usize) -> Result<usize, String> {
        let is_inherited = |at: usize| self.rules[at].is_inherited();
        if let Some(&index) =
            self.by_id.get(reference).filter(|&&at| is_inherited(at) && is_inherited(named_by))
        {
            return Ok(index);
        }
        let mut named = self.by_reference.get(reference).into_iter().flatten().copied();
        match (named.next(), named.next()) {
            (Some(index), None) => Ok(index),
            (None, _) => {
                Err(format!("it names the rule `{reference}`, and there is none with that ID or name"))
            }
            _ => Err(format!("several rules have the name or ID `{reference}`")),
        }
    }

    /// What another rule reads of this one.
    pub fn output(&mut self, index: usize) -> &mut Output {
        let links = &mut self.links[index];
        if self.rules[index].body.counting.is_some() { &mut links.findings } else { &mut links.matches }
    }

    pub fn matches_records(&self, index: usize) -> bool {
        self.rules[index].body.expr.is_some() && self.rules[index].kind() != RuleKind::Filter
    }

    /// With their inputs, the filters of those, and whatever else such a filter names and cannot be linked without.
    pub fn with_all_named(&self, rules: impl Iterator<Item = usize>) -> BTreeSet<usize> {
        let mut all = BTreeSet::from_iter(rules.flat_map(|at| self.below(at)));
        for filter in BTreeSet::from_iter(all.iter().flat_map(|&at| self.links[at].filters.iter().copied())) {
            let named = self.rules[filter].body.targets.iter().filter_map(|it| self.find(it, filter).ok());
            all.extend(named.chain([filter]));
        }
        all
    }

    fn link_filter(
        &mut self,
        index: usize,
        filter: &Rule,
        matching: &[usize],
        pairs: &mut usize,
    ) -> Result<(), String> {
        let mut targets = Vec::new();
        for reference in &filter.body.targets {
            if reference.starts_with(RuleInfo::OF_A_LIST) && !self.by_reference.contains_key(reference) {
                self.list_filters.entry(reference.clone()).or_default().push(index);
                continue;
            }
            let target = self.find(reference, index)?;
            if self.rules[target].schedule().is_some() {
                return Err(format!(
                    "`{reference}` is scheduled, and takes no filter; add a `where` to its query"
                ));
            }
            let target = Some(target).filter(|&target| self.matches_records(target));
            targets.push(target.ok_or_else(|| format!("`{reference}` has no detection to filter"))?);
        }
        if filter.body.targets.is_empty() {
            *pairs += matching.len();
            if *pairs > MAX_FILTER_PAIRS {
                return Err(
                    "too many filters have `rules: any` for so many rules; name this one's rules".into()
                );
            }
            let is_alike = |at: usize| is_part_of(filter.logsource(), self.rules[at].logsource());
            // Any author may write such a filter, and Spoor's own logs watch the authors.
            let reads_own_logs =
                |at: usize| self.rules[at].sources().iter().any(|name| name.starts_with('_'));
            targets.extend(matching.iter().copied().filter(|&at| is_alike(at) && !reads_own_logs(at)));
        }
        targets.iter().for_each(|&target| self.links[target].filters.push(index));
        self.links[index].inputs = targets;
        Ok(())
    }

    fn link_counting(
        &mut self,
        index: usize,
        counting: &Counting,
        generated: &mut Vec<usize>,
    ) -> Result<(), String> {
        let feed = Feed {
            rule: self.rules[index].info().id.clone(),
            shape: 0,
            input: 0,
            measure: counting.measure,
            direction: Direction::of(counting),
            group_by: counting.group_by.clone(),
            fields: counting.fields.clone(),
        };
        self.links[index].outline = Some(counting.outline());
        if counting.inputs.is_empty() {
            self.links[index].matches = Output { alerts: false, feeds: vec![feed], ..Output::default() };
            self.links[index].inputs = vec![index];
            return Ok(());
        }
        let inputs = counting
            .inputs
            .iter()
            .map(|reference| self.find(reference, index))
            .collect::<Result<Vec<_>, _>>()?;
        if inputs.contains(&index) || inputs.iter().collect::<HashSet<_>>().len() < inputs.len() {
            return Err("`rules` names a rule twice, or this rule itself".into());
        }
        if inputs.iter().any(|&input| self.rules[input].kind() == RuleKind::Filter) {
            return Err("`rules` names a filter, which has no matches to count".into());
        }
        if inputs.iter().any(|&input| self.rules[input].schedule().is_some()) {
            return Err("`rules` names a scheduled rule, whose rows cannot be counted".into());
        }
        if inputs.iter().any(|&input| self.rules[input].first_seen().is_some()) {
            return Err("`rules` names a rule with `first_seen`, whose alerts cannot be counted".into());
        }
        let mut aliases = HashMap::new();
        for name in counting.group_by.iter().chain(&counting.fields).collect::<BTreeSet<_>>() {
            for (reference, own) in counting.aliases.get(name).into_iter().flatten() {
                aliases.insert((name, self.find(reference, index)?), own);
            }
        }
        for (position, &input) in (0..).zip(&inputs) {
            let own_names = |names: &[String]| -> Result<Vec<_>, String> {
                let own = names.iter().map(|name| aliases.get(&(name, input)).map_or(name, |own| own));
                own.map(|field| self.passed_on_by(input, field)).collect()
            };
            let (group_by, fields) = (own_names(&counting.group_by)?, own_names(&counting.fields)?);
            let renaming =
                (group_by != counting.group_by).then(|| stable_hash(&(&counting.group_by, &group_by)));
            self.links[index].renamings.push(renaming);
            let is_enabled = self.rules[index].is_enabled();
            let generates = counting.generate && (is_enabled || self.rules[index].is_inherited());
            let output = self.output(input);
            output.feeds.push(Feed { input: position, group_by, fields, ..feed.clone() });
            output.alerts &= !is_enabled;
            generated.extend(generates.then_some(input));
        }
        self.links[index].inputs = inputs;
        Ok(())
    }

    /// The field, if a rule that reads this input can see it.
    fn passed_on_by(&self, input: usize, field: &str) -> Result<String, String> {
        let rule = &self.rules[input];
        let id = &rule.info().id;
        match &rule.body.counting {
            Some(inner) if !inner.group_by.iter().any(|key| key == field) => {
                Err(format!("`{id}` passes on only the fields that it groups by, and `{field}` is not one"))
            }
            _ => Ok(field.to_owned()),
        }
    }

    /// Nesting must not make one line more work for a rule than naming the most inputs does.
    fn refuse_multiplying(&self) -> Vec<Refusal> {
        // One line can be in as many of a rule's groups as there are series of renamings on the ways to it.
        let mut groups = vec![vec![0]; self.rules.len()];
        let (mut reach, mut refusals) = (0, Vec::new());
        for &index in &self.counting_order {
            let (rule, inputs) = (&self.rules[index], &self.links[index].inputs);
            let Some(counting) = rule.body.counting.as_ref().filter(|it| !it.inputs.is_empty()) else {
                continue;
            };
            let copies: usize = inputs.iter().map(|&input| groups[input].len()).sum();
            if !counting.group_by.is_empty() && copies <= MAX_INPUTS {
                let series =
                    inputs.iter().zip(&self.links[index].renamings).flat_map(|(&input, renaming)| {
                        groups[input]
                            .iter()
                            .map(move |&before| renaming.map_or(before, |it| stable_hash(&(before, it))))
                    });
                groups[index] = Vec::from_iter(BTreeSet::from_iter(series));
            }
            if reach <= MAX_REACH {
                reach += self.below(index).into_iter().map(|at| self.links[at].inputs.len()).sum::<usize>();
            }
            if copies > MAX_INPUTS {
                let reason =
                    format!("through `aliases`, one line could reach it more than {MAX_INPUTS} times");
                refusals.push(rule.refusal(reason));
            } else if reach > MAX_REACH {
                let reason =
                    format!("all correlations, each with those below it, may name {MAX_REACH} rules");
                refusals.push(rule.refusal(reason));
            }
        }
        refusals
    }

    /// The rule, and all that it names or that those do.
    pub fn below(&self, index: usize) -> BTreeSet<usize> {
        let (mut reached, mut waiting) = (BTreeSet::from([index]), vec![index]);
        while let Some(at) = waiting.pop() {
            if !self.matches_records(at) {
                waiting.extend(self.links[at].inputs.iter().filter(|&&input| reached.insert(input)));
            }
        }
        reached
    }

    fn order_counting(&mut self) -> Vec<Refusal> {
        let mut waiting: Vec<_> =
            (0..self.rules.len()).filter(|&at| self.links[at].outline.is_some()).collect();
        for _ in 0..MAX_CHAIN {
            let unordered: HashSet<_> = waiting.iter().copied().collect();
            let is_ready = |at: &mut usize| {
                self.links[*at].inputs.iter().all(|input| input == at || !unordered.contains(input))
            };
            self.counting_order.extend(waiting.extract_if(.., is_ready));
        }
        let reason = format!("its correlations form a circle, or a chain of more than {MAX_CHAIN}");
        waiting.into_iter().map(|at| self.rules[at].refusal(reason.clone())).collect()
    }
}
