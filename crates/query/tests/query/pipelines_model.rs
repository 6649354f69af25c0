//! Random pipelines with negations, escapes and arrays, against an evaluator that tries every reading of every field.

use std::rc::Rc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_query::{Expr, Input, Matcher, Origin, Scan, ScanBuffers, TooLarge, parse, project};

use crate::fixture::{for_each_block, for_each_record, pick};

/// Each as written, and then after each layer of decoding.
const TEXTS: [&[&str]; 5] =
    [&["a/b"], &["a%2Fb", "a/b"], &["a%252Fb", "a%2Fb", "a/b"], &["c%20d", "c d"], &["e"]];
const ORIGIN: Origin<'_> = Origin { source: "web", file: "eu/a.log" };

struct Line {
    /// `url` and `user`.
    texts: [&'static [&'static str]; 2],
    /// Each has a peer or none, and any number of ports.
    flows: Vec<(Option<&'static str>, Vec<u16>)>,
}

/// A line, with one of the readings of each of its texts.
#[derive(Clone, Copy)]
struct Reading<'a>(&'a Line, [&'static str; 2]);

/// The values of a new field, flow by flow if it has several.
type Field = Rc<dyn Fn(Reading<'_>) -> Vec<Vec<String>>>;
/// Whether a condition holds in one reading, among all that count.
type Holds = Rc<dyn Fn(Reading<'_>, &[Reading<'_>]) -> bool>;

impl Line {
    fn new(random: &mut StdRng) -> Self {
        let flow = |random: &mut StdRng| {
            let ports = (0..random.random_range(0..3)).map(|_| random.random_range(1..4)).collect();
            (*[None, Some("p"), Some("q")].choose(random).unwrap(), ports)
        };
        let flows = (0..random.random_range(0..4)).map(|_| flow(random)).collect();
        Self { texts: [(); 2].map(|()| *TEXTS.choose(random).unwrap()), flows }
    }

    fn text(&self, random: &mut StdRng) -> String {
        let flow = |(peer, ports): &(Option<&str>, Vec<u16>)| {
            let mut flow = json!({ "peer": peer, "port": ports });
            let is_empty = |it: &Value| it.is_null() || *it == json!([]);
            flow.as_object_mut().unwrap().retain(|_, it| !is_empty(it) || random.random());
            flow
        };
        let flows = Value::from_iter(self.flows.iter().map(flow));
        format!("{}\n", json!({ "url": self.texts[0][0], "user": self.texts[1][0], "flows": flows }))
    }

    /// The written one first.
    fn readings(&self) -> Vec<Reading<'_>> {
        let [urls, users] = self.texts;
        urls.iter().flat_map(|url| users.iter().map(move |user| Reading(self, [url, user]))).collect()
    }
}

#[derive(Default)]
struct Pipeline {
    stages: Vec<String>,
    /// Each with whether it has one value.
    fields: Vec<(Field, bool)>,
    conditions: Vec<Holds>,
    reads_origin: bool,
}

fn one(value: impl Fn(Reading<'_>) -> String + 'static) -> (Field, bool) {
    (Rc::new(move |it| vec![vec![value(it)]]), true)
}

fn by_flow(values: fn(Option<&str>, &[u16]) -> Vec<String>) -> (Field, bool) {
    (Rc::new(move |it| it.0.flows.iter().map(|(peer, ports)| values(*peer, ports)).collect()), false)
}

impl Pipeline {
    fn new(random: &mut StdRng) -> Self {
        let mut this = Self::default();
        let (text, holds) = this.condition(random, 1, false);
        if random.random() {
            this.stages.push(text);
            this.conditions.push(holds);
        } else {
            this.stages.push("*".into());
        }
        for _ in 0..random.random_range(1..4) {
            (0..random.random_range(1..4)).for_each(|_| this.add_field(random));
            let (text, holds) = this.condition(random, 2, true);
            this.stages.push(format!("where {text}"));
            this.conditions.push(holds);
        }
        this
    }

    fn add_field(&mut self, random: &mut StdRng) {
        let (name, text) = (format!("f{}", self.fields.len()), random.random_range(0..2));
        let own = ["url", "user"][text];
        let singles =
            Vec::from_iter((0..).zip(&self.fields).filter(|(_, it)| it.1).map(|(at, it)| (at, it.0.clone())));
        let (stage, field) = match (random.random_range(0..10), singles.choose(random).cloned()) {
            (0, _) => (format!("eval {name} = len({own})"), one(move |it| it.1[text].len().to_string())),
            (1, _) => {
                self.reads_origin = true;
                (format!(r"parse @file /^(?<{name}>\w+)/"), one(|_| "eu".into()))
            }
            (2, _) => (
                format!(r#"eval {name} = concat(flows.peer, flows.port)"#),
                by_flow(|peer, ports| ports.iter().filter_map(|it| Some(format!("{}{it}", peer?))).collect()),
            ),
            (3, _) => (
                format!(
                    "parse flows.peer /(?<x{name}>q)/ | eval y{name} = flows.port + 0 | eval {name} = concat(x{name}, y{name})"
                ),
                by_flow(|peer, ports| {
                    ports.iter().filter(|_| peer == Some("q")).map(|it| format!("q{it}")).collect()
                }),
            ),
            (4 | 5, Some((at, earlier))) => (
                format!("eval {name} = len({own}) - len(f{at})"),
                one(move |it| (it.1[text].len() as i64 - earlier(it)[0][0].len() as i64).to_string()),
            ),
            (6, Some((at, earlier))) => (
                format!(r#"eval {name} = concat(f{at}, "_", {own})"#),
                one(move |it| format!("{}_{}", earlier(it)[0][0], it.1[text])),
            ),
            (7, _) => (
                format!(r#"eval {name} = if(contains({own}, "/"), 1, 0)"#),
                one(move |it| u8::from(it.1[text].contains('/')).to_string()),
            ),
            _ => (format!("eval {name} = tostring({own})"), one(move |it| it.1[text].into())),
        };
        self.stages.push(stage);
        self.fields.push(field);
    }

    fn condition(&self, random: &mut StdRng, depth: u32, has_fields: bool) -> (String, Holds) {
        let inner = |random: &mut StdRng| self.condition(random, depth - 1, has_fields);
        match random.random_range(0..if depth == 0 { 3 } else { 9 }) {
            0 | 1 if has_fields => self.test_of_field(random),
            0..3 => {
                let (text, wanted) = (random.random_range(0..2), TEXTS.choose(random).unwrap()[0]);
                let holds: Holds = Rc::new(move |_, all| all.iter().any(|it| it.1[text] == wanted));
                (format!("{}=\"{wanted}\"", ["url", "user"][text]), holds)
            }
            3 | 4 => {
                let ((a, first), (b, second)) = (inner(random), inner(random));
                (format!("({a} AND {b})"), Rc::new(move |it, all| first(it, all) && second(it, all)))
            }
            5 | 6 => {
                let ((a, first), (b, second)) = (inner(random), inner(random));
                (format!("({a} OR {b})"), Rc::new(move |it, all| first(it, all) || second(it, all)))
            }
            _ => match inner(random) {
                twice if twice.0.starts_with("(NOT ") => twice,
                (text, holds) => {
                    (format!("(NOT {text})"), Rc::new(move |_, all| !all.iter().any(|it| holds(*it, all))))
                }
            },
        }
    }

    fn test_of_field(&self, random: &mut StdRng) -> (String, Holds) {
        let at = random.random_range(0..self.fields.len());
        let (field, is_single) = self.fields[at].clone();
        let wanted = match is_single {
            true => field(*Line::new(random).readings().choose(random).unwrap())[0][0].clone(),
            false => pick(random, &["p1", "q1", "q2", "q3"]).into(),
        };
        match random.random_ratio(1, 6) {
            true => (format!("f{at}=*"), Rc::new(move |it, _| !field(it).concat().is_empty())),
            false => {
                (format!("f{at}=\"{wanted}\""), Rc::new(move |it, _| field(it).concat().contains(&wanted)))
            }
        }
    }

    /// The line's number and its new fields, if it is found.
    fn row(&self, number: u64, line: &Line) -> Option<Value> {
        let all = line.readings();
        let is_met =
            |all: &[Reading<'_>]| all.iter().any(|it| self.conditions.iter().all(|holds| holds(*it, all)));
        let values = self.fields.iter().map(|(field, _)| field(all[0]).concat());
        (is_met(&all) || is_met(&all[..1])).then(|| json!([number, Vec::from_iter(values)]))
    }
}

fn search(filter: &Expr, file: &[u8]) -> Vec<Value> {
    let (scan, mut rows) = (Scan::new(filter, None).unwrap(), Vec::new());
    let fields = scan.computed_fields().iter().filter(|it| it.name().starts_with('f'));
    let fields: Vec<Input> = fields.cloned().collect();
    let texts = |value: Value| {
        let all = if let Value::Array(all) = value { all } else { vec![value] };
        Vec::from_iter(all.iter().filter(|it| !it.is_null()).map(|it| it.to_string().replace('"', "")))
    };
    for_each_block(file, 1000, |block| {
        let found = scan.each_match(block, ORIGIN, &mut ScanBuffers::default(), |record, context| {
            let values = project(&fields, record, context).into_values().map(texts);
            rows.push(json!([record.number(), Vec::from_iter(values)]));
            Ok::<_, TooLarge>(())
        });
        found.unwrap()
    });
    rows
}

#[test]
fn searches_in_either_format_and_rules_find_what_the_plain_evaluator_does() {
    let mut found = 0;
    for seed in 0..1000 {
        let mut random = StdRng::seed_from_u64(seed);
        let lines = Vec::from_iter((0..30).map(|_| Line::new(&mut random)));
        let file = String::from_iter(lines.iter().map(|line| line.text(&mut random))).into_bytes();
        let pipeline = Pipeline::new(&mut random);
        let expected =
            Vec::from_iter((1..).zip(&lines).filter_map(|(number, line)| pipeline.row(number, line)));
        let query = pipeline.stages.join(" | ");
        let filter = parse(&query).unwrap_or_else(|error| panic!("{}", error.render(&query))).filter;
        let filter = filter.or_as_written();
        assert_eq!(search(&filter, &file), expected, "{seed}: {query}");
        assert_eq!(search(&filter.clone().in_sixth_format(), &file), expected, "{seed}: {query}");
        if !pipeline.reads_origin {
            let rule = Matcher::new(&filter).unwrap();
            for_each_record(&file, |record| {
                let is_expected = expected.iter().any(|row| row[0] == record.number());
                assert_eq!(rule.matches(record), is_expected, "{seed}: {query}");
            });
        }
        found += expected.len();
    }
    assert!(found > 3000, "{found}");
}
