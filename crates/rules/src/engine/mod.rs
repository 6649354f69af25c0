//! Tests one record against many expressions. A prefilter proposes; the matcher that search uses decides.

mod grams;
mod needs;
mod nibbles;
mod prefilter;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use prefilter::Prefilter;
pub use prefilter::Scratch;
use spoor_query::{Expr, Matcher};
use spoor_records::Record;

pub struct Engine {
    prefilter: Prefilter,
    members: Vec<Member>,
}

struct Member {
    key: usize,
    own: Condition,
    /// Shared, since one long filter may apply to thousands of rules.
    filters: Vec<Arc<Condition>>,
}

struct Condition {
    expr: Expr,
    has_negation: bool,
    /// Most rules never get past the prefilter, so never need one.
    matcher: OnceLock<Matcher>,
}

impl Condition {
    fn new(expr: Expr) -> Self {
        Self { has_negation: expr.has_negation(), expr, matcher: OnceLock::new() }
    }

    fn holds(&self, record: &Record<'_>) -> bool {
        self.matcher.get_or_init(|| matcher(&self.expr)).matches(record)
    }
}

impl Member {
    /// What [`Expr::or_as_written`] makes of the conjunction of its conditions.
    fn matches(&self, record: &Record<'_>) -> bool {
        let conditions = || [&self.own].into_iter().chain(self.filters.iter().map(Arc::as_ref));
        let holds = |record: &Record<'_>| conditions().all(|condition| condition.holds(record));
        holds(record)
            || (conditions().any(|it| it.has_negation)
                && record.is_decoded()
                && record.holds_as_written(holds))
    }
}

/// For expressions that were checked when their rule was loaded.
pub fn matcher(expr: &Expr) -> Matcher {
    Matcher::new(expr).expect("only a regular expression can fail to compile, and loading compiles each")
}

impl Engine {
    /// Each rule is the key that `matches` reports, with those of its filters. `expr` is asked once for each key.
    pub fn new<'a>(rules: impl Iterator<Item = (usize, &'a [usize])>, expr: impl Fn(usize) -> Expr) -> Self {
        let mut shared = HashMap::new();
        let mut filter =
            |&key: &usize| shared.entry(key).or_insert_with(|| Arc::new(Condition::new(expr(key)))).clone();
        let members = Vec::from_iter(rules.map(|(key, filters)| Member {
            key,
            own: Condition::new(expr(key)),
            filters: filters.iter().map(&mut filter).collect(),
        }));
        Self { prefilter: Prefilter::new(members.iter().map(|member| &member.own.expr)), members }
    }

    pub fn matches(&self, record: &Record<'_>, scratch: &mut Scratch, mut found: impl FnMut(usize)) {
        if self.members.is_empty() {
            return;
        }
        for &candidate in self.prefilter.candidates(record, scratch) {
            let member = &self.members[candidate as usize];
            if member.matches(record) {
                found(member.key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use spoor_query::{Edge, Pattern, Test};
    use spoor_records::Parser;

    use super::*;

    fn text(random: &mut StdRng, most: usize) -> String {
        (0..random.random_range(1..=most))
            .map(|_| *["abc", "ABCD", "x", "\\y", " z "].choose(random).unwrap())
            .collect()
    }

    #[test]
    fn an_engine_reports_what_each_matcher_would() {
        let (mut random, mut parser, mut scratch, mut hits) =
            (StdRng::seed_from_u64(1), Parser::default(), Scratch::default(), 0);
        for _ in 0..300 {
            // With many tests on the whole text, the fields' long literals are sought there too.
            let share_anywhere = *[0.0, 0.05, 0.5].choose(&mut random).unwrap();
            let leaf = |random: &mut StdRng| {
                let [start, end] = [(); 2]
                    .map(|()| *[Edge::Open, Edge::Open, Edge::Word, Edge::Value].choose(random).unwrap());
                let test = Test::Pattern(Pattern::literal(start, &text(random, 4), end));
                let field = *["f", "g"].choose(random).unwrap();
                if random.random_bool(share_anywhere) {
                    Expr::anywhere(test)
                } else {
                    Expr::field(field.into(), test)
                }
            };
            let rule = |random: &mut StdRng| {
                Expr::all((0..random.random_range(1..3)).map(|_| Expr::any([leaf(random), leaf(random)])))
            };
            let rules: Vec<_> = (0..random.random_range(1..30)).map(|_| rule(&mut random)).collect();
            let (engine, matchers) = (
                Engine::new((0..rules.len()).map(|key| (key, &[][..])), |key| rules[key].clone()),
                Vec::from_iter(rules.iter().map(matcher)),
            );
            for _ in 0..30 {
                let line =
                    serde_json::json!({ "f": text(&mut random, 30), "g": { "h": text(&mut random, 5) } })
                        .to_string();
                let (record, mut found) = (parser.parse_line(line.as_bytes()), Vec::new());
                engine.matches(&record, &mut scratch, |key| found.push(key));
                assert_eq!(
                    found,
                    Vec::from_iter((0..rules.len()).filter(|&key| matchers[key].matches(&record))),
                    "{line}"
                );
                hits += found.len();
            }
        }
        assert!(hits > 10_000, "{hits}");
    }
}
