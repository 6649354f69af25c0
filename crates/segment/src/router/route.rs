//! The part of a plan that a router can answer. No I/O.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::position::{Line, Position, Stretch, is_scattered};
use crate::Plan;
use crate::terms::need::{Lookup, Need};

/// A name is a range of two keys. Anything much wider is not exact.
const KEYS_IN_A_RANGE_MAX: u128 = 4;
/// The /24s of a /16, or the /64s of a /56. Each is a request.
const NETWORKS_IN_A_RANGE_MAX: u128 = 256;
/// With this few members left, probing them is quicker than asking the router for further keys first.
const FEW_MEMBERS: u32 = 4;

/// A bit for each, up to the last.
#[derive(Clone, Default)]
pub struct Members(Vec<u64>);

impl Members {
    pub fn add(&mut self, member: u32) {
        let word = member as usize / 64;
        self.0.resize(self.0.len().max(word + 1), 0);
        self.0[word] |= 1 << (member % 64);
    }

    fn join(mut self, other: Self, how: fn(u64, u64) -> u64) -> Self {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        let theirs = other.0.into_iter().chain(std::iter::repeat(0));
        self.0.iter_mut().zip(theirs).for_each(|(word, other)| *word = how(*word, other));
        self
    }

    pub fn len(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> {
        let ones =
            |(at, &word): (usize, &u64)| spoor_records::vector::ones(word).map(move |bit| at * 64 + bit);
        self.0.iter().enumerate().flat_map(ones)
    }
}

/// The members that have each position that was asked for.
pub type Answers = HashMap<Position, Members>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Route {
    Key(Position),
    /// The rarest first.
    All(Vec<Route>),
    Any(Vec<Route>),
}

impl Route {
    /// None if a router cannot narrow the plan, or only with more requests than probing `members` segments takes.
    pub fn new(plan: &Plan, line: Line, members: usize) -> Option<Self> {
        let need = plan.need(line.generation);
        let route = Self::of_need(need, line)?;
        let (mut keys, mut lookups) = (Vec::new(), Vec::new());
        route.first_keys(&mut keys);
        need.first_lookups(&mut lookups);
        (keys.len() <= members * lookups.len()).then_some(route)
    }

    pub fn of_need(need: &Need, line: Line) -> Option<Self> {
        let of_need = |need| Self::of_need(need, line);
        match need {
            Need::Anything => None,
            Need::Lookup(lookup, _) => Self::of_lookup(lookup, line),
            Need::Any(needs) => needs.iter().map(of_need).collect::<Option<_>>().map(Self::Any),
            Need::All(needs) => Some(Vec::from_iter(needs.iter().filter_map(of_need)))
                .filter(|all| !all.is_empty())
                .map(Self::All),
        }
    }

    fn of_lookup(lookup: &Lookup, line: Line) -> Option<Self> {
        let mut routes = Vec::new();
        for (table, keys) in lookup.ranges(line.term_keys) {
            let most = if is_scattered(table) { NETWORKS_IN_A_RANGE_MAX } else { KEYS_IN_A_RANGE_MAX };
            if !line.tables.contains(&table) || keys.end() - keys.start() >= most {
                return None;
            }
            routes.extend(
                keys.map(|key| Self::Key(Stretch::new(line.generation, line.term_keys, table).position(key))),
            );
        }
        Some(Self::Any(routes))
    }

    /// Of a conjunction, those of its rarest member.
    pub fn first_keys(&self, into: &mut Vec<Position>) {
        match self {
            Self::Key(position) => into.push(*position),
            Self::All(routes) => routes[0].first_keys(into),
            Self::Any(routes) => routes.iter().for_each(|route| route.first_keys(into)),
        }
    }

    pub fn all_keys(&self, into: &mut Vec<Position>) {
        match self {
            Self::Key(position) => into.push(*position),
            Self::All(routes) | Self::Any(routes) => routes.iter().for_each(|route| route.all_keys(into)),
        }
    }

    /// The keys that the first ones have not made needless.
    pub fn further_keys(&self, answers: &Answers, into: &mut Vec<Position>) {
        let left = self.members(answers).map_or(u32::MAX, |members| members.len());
        let mut keys = Vec::new();
        if left > FEW_MEMBERS {
            self.all_keys(&mut keys);
            keys.retain(|key| !answers.contains_key(key));
        }
        // The two keys of a name share a page.
        if keys.len() <= 2 * left as usize {
            into.append(&mut keys);
        }
    }

    /// For one segment, which may have the keys that `has` passes.
    pub fn is_met(&self, has: &impl Fn(Position) -> bool) -> bool {
        match self {
            Self::Key(position) => has(*position),
            Self::All(routes) => routes.iter().all(|route| route.is_met(has)),
            Self::Any(routes) => routes.iter().any(|route| route.is_met(has)),
        }
    }

    /// None for all, which is also what a key stands for until it has been asked for.
    pub fn members(&self, answers: &Answers) -> Option<Members> {
        match self {
            Self::Key(position) => answers.get(position).cloned(),
            Self::All(routes) => routes
                .iter()
                .filter_map(|route| route.members(answers))
                .reduce(|a, b| a.join(b, |a, b| a & b)),
            Self::Any(routes) => routes.iter().try_fold(Members::default(), |all, route| {
                Some(all.join(route.members(answers)?, |a, b| a | b))
            }),
        }
    }
}
