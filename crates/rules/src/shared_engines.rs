//! The engines of a rule set, each built once for all the sources and routes that read its rules alike.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use spoor_model::LogSource;
use spoor_query::Expr;
use spoor_records::Record;

use crate::engine::{Condition, Engine, Lists};
use crate::link::Linked;
use crate::routing::Names;

/// An engine takes several times its rules' size while it is built, so rules past this size go into the next.
const ENGINE_RULE_BYTES: usize = 16 << 20;
/// Each may stand for 100,000 values.
const RULES_WITH_LISTS_IN_AN_ENGINE: usize = 8;

#[derive(Default)]
pub(crate) struct SharedEngines {
    engines: Shared<Vec<usize>, OnceLock<Engine>>,
    filters: Shared<usize, Condition>,
    lists: Arc<Lists>,
    /// One is built at a time, whatever the number of threads that index.
    building: Mutex<()>,
}

/// By the positions of rules, and by how their fields are named.
type Shared<Rules, T> = Mutex<HashMap<Rules, Vec<(Names, Arc<T>)>>>;

fn alike<T>(known: &mut Vec<(Names, Arc<T>)>, names: Names, new: impl FnOnce() -> T) -> Arc<T> {
    let at = known.iter().position(|(other, _)| *other == names).unwrap_or(known.len());
    if at == known.len() {
        known.push((names, Arc::new(new())));
    }
    known[at].1.clone()
}

/// Together they run the rules of one route, whichever sources those name. They report positions in `rules()`.
pub(crate) struct Engines(Vec<Arc<OnceLock<Engine>>>);

impl Engines {
    pub fn iter(&self) -> impl Iterator<Item = &Engine> {
        self.0.iter().filter_map(|built| built.get())
    }
}

impl SharedEngines {
    /// Those that run none of these rules.
    pub fn without(&self, has_changed: impl Fn(usize) -> bool) -> Self {
        let mut engines = self.engines.lock().clone();
        engines.retain(|group, _| !group.iter().any(|&index| has_changed(index)));
        Self { engines: engines.into(), filters: self.filters.lock().clone().into(), ..Self::default() }
    }

    /// `expr` gives the expression of the rule at a position, under `names`.
    pub fn of_route(
        &self,
        linked: &Linked,
        names: &Names,
        serves: impl Fn(&LogSource) -> bool,
        expr: impl Fn(usize) -> Expr,
        example: &Record<'_>,
    ) -> Engines {
        let (mut groups, mut bytes) = (Vec::<Vec<usize>>::new(), 0);
        let mut with_lists = Vec::new();
        for (index, rule) in linked.rules.iter().enumerate() {
            if linked.matches_records(index) && rule.is_enabled() && serves(rule.logsource()) {
                // Its engine is built anew whenever a list changes.
                if !rule.lists().is_empty() {
                    with_lists.push(index);
                    continue;
                }
                bytes += rule.expr_bytes();
                match groups.last_mut() {
                    Some(group) if bytes <= ENGINE_RULE_BYTES => group.push(index),
                    _ => {
                        groups.push(vec![index]);
                        bytes = rule.expr_bytes();
                    }
                }
            }
        }
        groups.extend(with_lists.chunks(RULES_WITH_LISTS_IN_AN_ENGINE).map(<[_]>::to_vec));
        Engines(groups.iter().map(|group| self.engine(linked, group, names, &expr, example)).collect())
    }

    fn engine(
        &self,
        linked: &Linked,
        group: &[usize],
        names: &Names,
        expr: impl Fn(usize) -> Expr,
        example: &Record<'_>,
    ) -> Arc<OnceLock<Engine>> {
        let filters_of = |index: usize| &linked.links[index].filters[..];
        let names_in = |rules: &[usize]| {
            names.bearing_on(rules.iter().filter_map(|&at| linked.rules[at].body.expr.as_ref()))
        };
        let filters = BTreeSet::from_iter(group.iter().flat_map(|&index| filters_of(index)));
        let used = names_in(&Vec::from_iter(group.iter().chain(filters.iter().copied()).copied()));
        let engine = alike(self.engines.lock().entry(group.to_vec()).or_default(), used, OnceLock::new);
        engine.get_or_init(|| {
            let _alone = self.building.lock();
            let filter = |&at: &usize| {
                let new = || Condition::new(at, &expr(at));
                (at, alike(self.filters.lock().entry(at).or_default(), names_in(&[at]), new))
            };
            let filters: HashMap<_, _> = filters.into_iter().map(filter).collect();
            let members = group.iter().map(|&index| (index, filters_of(index)));
            Engine::new(members, &expr, |at| filters[&at].clone(), self.lists.clone(), example)
        });
        engine
    }
}
