//! For random expressions and records, the prefilter and matcher agree with the plainest reading of the rules.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use regex::bytes::Regex;
use spoor_query::text::{Network, find_addresses, fold, parse_address};
use spoor_query::{Edge, Expr, Leaf, Part, Pattern, Test};
use spoor_records::{Parser, Record};

use crate::fixture::{for_each_record, joined, pick, scan};

pub const FRAGMENTS: [&str; 26] = [
    "a", "b", "ab", "A", "n", "t", "1", "É", "é", "ς", "Σ", "字", " ", " ", "-", ".", ":", ",", "/", "\\",
    "\"", "\n", "\t", "10.1.2.3", "fe80::1", "evil.com",
];

/// Lines of JSON, written with more or fewer escapes, or of plain text.
pub fn random_file(random: &mut StdRng) -> String {
    let style = random.random_range(0..5);
    let text = |random: &mut StdRng| {
        let plain: Vec<&str> = FRAGMENTS.into_iter().filter(|it| !"\\\"\n\t".contains(it)).collect();
        joined(random, if style < 2 { &plain } else { &FRAGMENTS }, 6)
    };
    let line = |random: &mut StdRng| {
        if style == 4 && random.random_range(0..8) == 0 {
            return format!("log f=\x1b[1m{}\x1b[0m{}\n", text(random), text(random));
        }
        if style == 0 || style == 4 {
            return format!("log f={} {}\n", text(random), text(random));
        }
        let json = serde_json::json!({ "f": text(random), "g": [text(random), text(random)] }).to_string();
        match random.random_range(0..8) {
            0 if style == 3 => json.replace('a', "\\u0061").replace('é', "\\u00e9") + "\n",
            1 if style == 3 => {
                json.replace('/', "\\/").replace("\\n", "\\u000a").replace("\\\\u000a", "\\\\n") + "\n"
            }
            _ => json + "\n",
        }
    };
    (0..40).map(|_| line(random)).collect()
}

fn random_leaf(random: &mut StdRng, field: Option<&str>) -> Expr {
    let edge = |random: &mut StdRng| [Edge::Word, Edge::Open, Edge::Value][random.random_range(0..3)];
    let part = |random: &mut StdRng| match random.random_range(0..12) {
        0 | 1 => Part::AnyRun,
        2 => Part::AnyChar,
        3 => Part::OneOf(vec!['-', 'É']),
        _ => Part::Literal(pick(random, &FRAGMENTS).to_owned()),
    };
    let test = match random.random_range(0..12) {
        0 => {
            let network =
                Network::parse(pick(random, &["10.1.2.3", "10.0.0.0/8", "fe80::1", "fe80::/10"])).unwrap();
            Test::Network { network, whole: random.random_bool(0.2) }
        }
        2 => Test::Domain(pick(random, &["evil.com", "a.b", "ab"]).to_owned()),
        1 => Test::Regex(joined(
            random,
            &["a", "b", "(?i)", "é", "[ab]", "(ab|n)", "a?", "b+", "^", r"\.", ".", r"\n", "/", "1*"],
            4,
        )),
        _ => {
            let parts: Vec<Part> = (0..random.random_range(1..=3)).map(|_| part(random)).collect();
            Test::Pattern(Pattern::new(edge(random), parts, edge(random)).with_case(random.random_bool(0.1)))
        }
    };
    Expr::Leaf(Leaf { field: field.map(Into::into), test })
}

fn random_expr(random: &mut StdRng, depth: usize) -> Expr {
    let field = [None, None, Some("f"), Some("g")][random.random_range(0..4)];
    match if depth == 0 { 9 } else { random.random_range(0..8) } {
        0 | 1 => Expr::all([random_expr(random, depth - 1), random_expr(random, depth - 1)]),
        2 => Expr::any([random_expr(random, depth - 1), random_expr(random, depth - 1)]),
        3 => random_expr(random, depth - 1).negated(),
        4 => {
            let (start, end) =
                [(Edge::Word, Edge::Word), (Edge::Value, Edge::Value), (Edge::Open, Edge::Value)]
                    [random.random_range(0..3)];
            let literal =
                |_| Pattern::literal(start, &(joined(random, &FRAGMENTS, 2) + pick(random, &FRAGMENTS)), end);
            Expr::any(
                (0..20)
                    .map(literal)
                    .map(|it| Expr::Leaf(Leaf { field: field.map(Into::into), test: Test::Pattern(it) })),
            )
        }
        _ => random_leaf(random, field),
    }
}

fn plainly_matches(expr: &Expr, record: &Record<'_>) -> bool {
    match expr {
        Expr::And(terms) => terms.iter().all(|term| plainly_matches(term, record)),
        Expr::Or(terms) => terms.iter().any(|term| plainly_matches(term, record)),
        Expr::Not(inner) => !plainly_matches(inner, record),
        Expr::Leaf(Leaf { field: None, test }) => record.pieces().any(|piece| passes(test, piece)),
        Expr::Leaf(Leaf { field: Some(field), test }) => record
            .get(field)
            .map(|value| value.bytes)
            .chain(record.decoded(field))
            .any(|text| passes(test, text)),
    }
}

/// Whether the expression comes out as `wanted` because of something that the record says.
fn is_said(expr: &Expr, wanted: bool, record: &Record<'_>) -> bool {
    plainly_matches(expr, record) == wanted
        && match expr {
            Expr::And(terms) | Expr::Or(terms) => terms.iter().any(|term| is_said(term, wanted, record)),
            Expr::Not(inner) => is_said(inner, !wanted, record),
            Expr::Leaf(_) => plainly_matches(expr, &Parser::default().parse_line(b"")) != wanted,
        }
}

fn compiled(regex: &str) -> Rc<Regex> {
    thread_local!(static KNOWN: RefCell<HashMap<String, Rc<Regex>>> = RefCell::default());
    KNOWN.with_borrow_mut(|known| {
        known.entry(regex.to_owned()).or_insert_with(|| Regex::new(regex).unwrap().into()).clone()
    })
}

fn passes(test: &Test, text: &[u8]) -> bool {
    match test {
        Test::Pattern(pattern) => {
            let chars = |text: &str| {
                if pattern.case_sensitive { text.to_owned() } else { fold(text) }.chars().collect()
            };
            let text: Vec<char> = chars(str::from_utf8(text).unwrap());
            let allows = |edge, beyond: Option<&char>, inside: Option<&char>| match edge {
                Edge::Value => beyond.is_none(),
                Edge::Word => {
                    beyond.is_none_or(|c| !c.is_alphanumeric()) || [beyond, inside].contains(&Some(&'字'))
                }
                Edge::Open => true,
            };
            let mut places: Vec<usize> = (0..=text.len())
                .filter(|&at| allows(pattern.start, text[..at].last(), text.get(at)))
                .collect();
            for part in &pattern.parts {
                let ends = |&at: &usize| -> Vec<usize> {
                    let next = text.get(at);
                    match part {
                        Part::AnyRun => (at..=text.len()).collect(),
                        Part::AnyChar => next.map(|_| at + 1).into_iter().collect(),
                        Part::OneOf(all) => next
                            .filter(|c| chars(&String::from_iter(all)).contains(c))
                            .map(|_| at + 1)
                            .into_iter()
                            .collect(),
                        Part::Literal(it) => text[at..]
                            .starts_with(&chars(it))
                            .then(|| at + chars(it).len())
                            .into_iter()
                            .collect(),
                    }
                };
                places = places.iter().flat_map(ends).collect();
            }
            places.iter().any(|&at| allows(pattern.end, text.get(at), text[..at].last()))
        }
        Test::Regex(regex) => compiled(regex).is_match(text),
        Test::Network { network, whole: true } => {
            parse_address(text).is_some_and(|it| network.holds(it, text))
        }
        Test::Network { network, whole: false } => {
            let mut found = false;
            find_addresses(text, |it| found |= network.holds(it.address, &text[it.span]));
            found
        }
        Test::Domain(name) => {
            let edges = format!(
                r"(^|字|[^\pL\pN_-]){}(\.[0-9]+)?($|字|[^\pL\pN._-]|[._-]($|字|[^\pL\pN]))",
                regex::escape(name)
            );
            compiled(&edges).is_match(fold(str::from_utf8(text).unwrap()).as_bytes())
        }
        _ => unreachable!(),
    }
}

#[test]
fn a_scan_equals_the_plain_reading() {
    let rounds = std::env::var("SPOOR_FUZZ_ROUNDS").map_or(8_000, |rounds| rounds.parse().unwrap());
    let mut selective = 0;
    for seed in 0..rounds {
        let mut random = StdRng::seed_from_u64(seed);
        let (file, filter) = (random_file(&mut random), random_expr(&mut random, 3));
        let mut expected = Vec::new();
        for_each_record(file.as_bytes(), |record| {
            let passes_over = record.is_aside() && !is_said(&filter, true, record);
            expected.extend((plainly_matches(&filter, record) && !passes_over).then(|| record.number()))
        });
        selective += u64::from((1..30).contains(&expected.len()));
        for block_bytes in [1, 300, 1 << 20] {
            assert_eq!(
                scan(&filter, file.as_bytes(), block_bytes),
                expected,
                "seed {seed}: {filter:?} on\n{file}"
            );
        }
    }
    assert!(selective > rounds / 4, "only {selective} cases tell anything");
}

#[test]
fn a_branch_that_finds_an_aside_does_so_beside_any_other() {
    let file = b"Blocked for 203.0.113.45\nts,act\n2026-03-01T10:00:00Z,drop\n2026-03-01T10:00:01Z,drop\n";
    let found = |query| scan(&spoor_query::parse(query).unwrap().filter, file, 1 << 20);
    assert_eq!((found("203.0.113.45").len(), found("NOT act=drop").len()), (1, 0));
    for query in
        ["203.0.113.45 OR NOT act=drop", "NOT (act=drop NOT 203.0.113.45)", "(blocked OR NOT x) NOT drop"]
    {
        assert_eq!(found(query), found("203.0.113.45"), "{query}");
    }
}
