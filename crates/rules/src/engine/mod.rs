//! Tests one record against many expressions. A prefilter proposes; the matcher that search uses decides.

mod grams;
mod needs;
mod nibbles;
mod prefilter;
mod sample;

use std::sync::{Arc, OnceLock};

use prefilter::Prefilter;
pub use prefilter::Scratch;
use spoor_query::{Expr, Interner, Matcher, SharedLists, Spellings};
use spoor_records::Record;

/// The tables of long lists, kept apart from the fields that they are sought in, so that a rule set holds each once.
#[derive(Default)]
pub struct Lists {
    scanners: Interner<grams::Scanner>,
    sets: SharedLists,
}

pub struct Engine {
    lists: Arc<Lists>,
    prefilter: Prefilter,
    members: Vec<Member>,
}

struct Member {
    own: Condition,
    /// Shared, since one long filter may apply to thousands of rules.
    filters: Vec<Arc<Condition>>,
}

/// It keeps no copy of its expression, which may be a list of many megabytes.
pub struct Condition {
    key: usize,
    has_negation: bool,
    /// Most rules never get past the prefilter, so never need one.
    matcher: OnceLock<Matcher>,
}

impl Condition {
    pub fn new(key: usize, expr: &Expr) -> Self {
        Self { key, has_negation: expr.has_negation(), matcher: OnceLock::new() }
    }

    fn matcher(&self, lists: &Lists, expr: impl Fn(usize) -> Expr) -> &Matcher {
        self.matcher.get_or_init(|| matcher(&expr(self.key)).sharing(&lists.sets))
    }
}

impl Member {
    /// What [`Expr::or_as_written`] makes of the conjunction of its conditions.
    fn matches(&self, record: &Record<'_>, lists: &Lists, expr: impl Fn(usize) -> Expr) -> bool {
        let conditions = || [&self.own].into_iter().chain(self.filters.iter().map(Arc::as_ref));
        let matchers = || conditions().map(|condition| condition.matcher(lists, &expr));
        Spellings::either_way(|spellings| {
            // A header is found if any one of the conditions finds it.
            let holds = |record: &Record<'_>| {
                matchers().all(|it| it.holds_with(record, spellings))
                    && (!record.is_aside() || matchers().any(|it| it.matches_with(record, spellings)))
            };
            holds(record)
                || (conditions().any(|it| it.has_negation)
                    && record.is_decoded()
                    && record.holds_as_written(holds))
        })
    }
}

/// For expressions that were checked when their rule was loaded.
pub fn matcher(expr: &Expr) -> Matcher {
    Matcher::new(expr).expect("only a regular expression can fail to compile, and loading compiles each")
}

impl Engine {
    /// Each rule is the key that `matches` reports, with those of its filters. `expr` gives the expression of a key.
    /// It is quickest on records like those around `example`.
    pub fn new<'a>(
        rules: impl Iterator<Item = (usize, &'a [usize])>,
        expr: impl Fn(usize) -> Expr,
        mut filter: impl FnMut(usize) -> Arc<Condition>,
        lists: Arc<Lists>,
        example: &Record<'_>,
    ) -> Self {
        let (members, exprs): (Vec<_>, Vec<_>) = rules
            .map(|(key, filters)| {
                let (expr, filters) = (expr(key), filters.iter().map(|&key| filter(key)).collect());
                (Member { own: Condition::new(key, &expr), filters }, expr)
            })
            .unzip();
        Self { prefilter: Prefilter::new(exprs.iter(), &lists.scanners, example), members, lists }
    }

    /// Among the keys that are `wanted`. `expr` gives what it gave to `new`.
    pub fn matches(
        &self,
        record: &Record<'_>,
        scratch: &mut Scratch,
        expr: impl Fn(usize) -> Expr,
        wanted: impl Fn(usize) -> bool,
        mut found: impl FnMut(usize),
    ) {
        for &candidate in self.prefilter.candidates(record, scratch) {
            let member = &self.members[candidate as usize];
            if wanted(member.own.key) && member.matches(record, &self.lists, &expr) {
                found(member.own.key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use spoor_query::{Edge, Pattern, Test};
    use spoor_records::{Parser, loose_file, read_file};

    use super::*;

    fn text(random: &mut StdRng, most: usize) -> String {
        (0..random.random_range(1..=most))
            .map(|_| *["abc", "ABCD", "x", "\\y", " z "].choose(random).unwrap())
            .collect()
    }

    fn line(random: &mut StdRng, most: usize) -> String {
        serde_json::json!({ "f": text(random, most), "g": { "h": text(random, 5) } }).to_string()
    }

    fn engine_around(lines: &str, rules: &[Expr]) -> Engine {
        let (file, mut engine) = (loose_file("a.log", Default::default()), None);
        read_file(lines.as_bytes(), file, &Default::default(), Default::default(), |block| {
            engine = Some(Engine::new(
                (0..rules.len()).map(|key| (key, &[][..])),
                |key| rules[key].clone(),
                |_| unreachable!("no rule has a filter"),
                Arc::default(),
                &Parser::default().parse(block, block.records().next().unwrap()),
            ));
            ControlFlow::Continue(())
        })
        .unwrap();
        engine.unwrap()
    }

    #[test]
    fn a_long_literal_that_the_first_block_holds_is_not_taken_for_rare() {
        let field = |name: &str, text| {
            Expr::field(name.into(), Test::Pattern(Pattern::literal(Edge::Value, text, Edge::Value)))
        };
        let line = |is_proxy| format!(r#"{{"event":"session.start","proxy":"{is_proxy}"}}"#);
        let engine = engine_around(
            &line("no"),
            &[Expr::all([field("event", "session.start"), field("proxy", "yes")])],
        );
        let candidates = |line: String| {
            engine
                .prefilter
                .candidates(&Parser::default().parse_line(line.as_bytes()), &mut Scratch::default())
                .len()
        };
        assert_eq!([line("no"), line("yes")].map(candidates), [0, 1]);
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
            // So short a sample holds some of the literals, and lacks others.
            let engine = engine_around(&line(&mut random, 4), &rules);
            let matchers = Vec::from_iter(rules.iter().map(matcher));
            for _ in 0..30 {
                let line = line(&mut random, 30);
                let (record, mut found) = (parser.parse_line(line.as_bytes()), Vec::new());
                engine.matches(
                    &record,
                    &mut scratch,
                    |key| rules[key].clone(),
                    |_| true,
                    |key| found.push(key),
                );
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
