//! Random formulas and pipelines, each made together with what a plain model says of every line.

use std::collections::{BTreeMap, BTreeSet};

use bigdecimal::{BigDecimal, RoundingMode, Zero};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_model::Timestamp;
use spoor_query::{Matcher, parse};

use crate::fixture::{for_each_record, joined, pick, rows, scan};

struct Line {
    second: i64,
    numbers: [Option<BigDecimal>; 2],
    text: Option<String>,
    /// Stands inside the message, for `parse` to find.
    part: Option<String>,
}

/// A formula, and its value in each line.
type Made<T> = (String, Vec<Option<T>>);

struct Maker {
    random: StdRng,
    lines: Vec<Line>,
}

fn of_one<A, T>(form: &str, (text, values): Made<A>, apply: impl Fn(A) -> T) -> Made<T> {
    (form.replace('#', &text), values.into_iter().map(|value| value.map(&apply)).collect())
}

fn with_nulls<A, B, T>(
    form: &str,
    a: Made<A>,
    b: Made<B>,
    apply: impl Fn(Option<A>, Option<B>) -> Option<T>,
) -> Made<T> {
    (
        form.replacen('#', &a.0, 1).replacen('#', &b.0, 1),
        a.1.into_iter().zip(b.1).map(|(a, b)| apply(a, b)).collect(),
    )
}

fn of_two<A, B, T>(form: &str, a: Made<A>, b: Made<B>, apply: impl Fn(A, B) -> T) -> Made<T> {
    with_nulls(form, a, b, |a, b| Some(apply(a?, b?)))
}

fn any_number(random: &mut StdRng) -> BigDecimal {
    BigDecimal::new(random.random_range(-150..150).into(), random.random_range(0..3))
}

fn any_text(random: &mut StdRng) -> String {
    joined(random, &["a", "B", "ab", "é", "Ž", "_", "xyz"], 3)
}

impl Maker {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let line = |_| Line {
            second: 1_772_359_200 + random.random_range(0..20),
            numbers: [(); 2].map(|()| random.random_bool(0.85).then(|| any_number(&mut random))),
            text: random.random_bool(0.85).then(|| any_text(&mut random)),
            part: random.random_bool(0.85).then(|| any_text(&mut random)),
        };
        Self { lines: (0..30).map(line).collect(), random }
    }

    fn file(&self) -> Vec<u8> {
        let line = |Line { second, numbers: [a, b], text, part }: &Line| {
            let a = a.as_ref().map(|it| it.to_plain_string().parse::<Value>().unwrap());
            let (time, b) = (Timestamp::from_seconds(*second), b.as_ref().map(BigDecimal::to_plain_string));
            let said = part.as_ref().map_or("nothing".to_owned(), |part| format!("saw q{part}q today"));
            format!(
                "{}\n",
                json!({ "time": time, "a": a, "b": b.unwrap_or("-".into()), "s": text, "said": said })
            )
        };
        String::from_iter(self.lines.iter().map(line)).into_bytes()
    }

    fn each<T>(&self, text: impl ToString, value: impl Fn(&Line) -> Option<T>) -> Made<T> {
        (text.to_string(), self.lines.iter().map(value).collect())
    }

    fn choice<T>(&mut self, depth: u32, make: fn(&mut Self, u32) -> Made<T>) -> Made<T> {
        let (first, second) = (make(self, depth), make(self, depth));
        if self.random.random() {
            return with_nulls("coalesce(#, #)", first, second, Option::or);
        }
        let both = with_nulls("#, #", first, second, |a, b| Some((a, b)));
        with_nulls(
            "if(#, #)",
            self.condition(depth),
            both,
            |it, both| if it == Some(true) { both?.0 } else { both?.1 },
        )
    }

    fn number(&mut self, depth: u32) -> Made<BigDecimal> {
        let (below, literal) = (depth.saturating_sub(1), any_number(&mut self.random));
        let rounded = |places, mode| move |it: BigDecimal| it.with_scale_round(places, mode);
        match self.random.random_range(0..if depth == 0 { 3 } else { 14 }) {
            0 => self.each(literal.to_plain_string(), |_| Some(literal.clone())),
            1 => self.each("a", |line| line.numbers[0].clone()),
            2 => self.each("tonumber(b)", |line| line.numbers[1].clone()),
            3 => of_two("(# + #)", self.number(below), self.number(below), |a, b| a + b),
            4 => of_two("(# - #)", self.number(below), self.number(below), |a, b| a - b),
            5 => of_two("(# * #)", self.number(below), self.number(below), |a, b| a * b),
            6 => with_nulls("(# % #)", self.number(below), self.number(below), |a, b| {
                Some(a? % b.filter(|it| !it.is_zero())?)
            }),
            7 => of_one("abs(-#)", self.number(below), |it| it.abs()),
            8 => of_one("floor(#)", self.number(below), rounded(0, RoundingMode::Floor)),
            9 => of_one("ceil(#)", self.number(below), rounded(0, RoundingMode::Ceiling)),
            10 => of_one("round(#, 1)", self.number(below), rounded(1, RoundingMode::HalfUp)),
            11 => of_one("len(#)", self.text(below), |it| BigDecimal::from(it.chars().count() as u64)),
            12 => with_nulls("max(#, #)", self.number(below), self.number(below), Option::max),
            _ => self.choice(below, Self::number),
        }
    }

    fn text(&mut self, depth: u32) -> Made<String> {
        let (below, literal) = (depth.saturating_sub(1), any_text(&mut self.random));
        match self.random.random_range(0..if depth == 0 { 3 } else { 9 }) {
            0 => self.each(format!("\"{literal}\""), |_| Some(literal.clone())),
            1 => self.each("s", |line| line.text.clone()),
            2 => self.each("part", |line| line.part.clone()),
            3 => of_one("upper(#)", self.text(below), |it| it.to_uppercase()),
            4 => of_one("substr(#, 2, 3)", self.text(below), |it| it.chars().skip(1).take(3).collect()),
            5 => of_one(r#"replace(#, /a/, "é_")"#, self.text(below), |it| it.replace('a', "é_")),
            6 => of_one(r#"mvindex(split(#, "_"), -1)"#, self.text(below), |it| {
                it.rsplit('_').take(1).collect()
            }),
            7 => of_two("concat(#, #)", self.text(below), self.text(below), |a, b| a + &b),
            _ => self.choice(below, Self::text),
        }
    }

    fn condition(&mut self, depth: u32) -> Made<bool> {
        let below = depth.saturating_sub(1);
        let settled_by =
            |it| move |a: Option<bool>, b| if a == Some(it) || b == Some(it) { Some(it) } else { a.and(b) };
        match self.random.random_range(0..if depth == 0 { 4 } else { 7 }) {
            0 => of_two("# <= #", self.number(below), self.number(below), |a, b| a <= b),
            1 => of_two("# != #", self.number(below), self.number(below), |a, b| a != b),
            2 => of_two("# = #", self.text(below), self.text(below), |a, b| {
                a.to_lowercase() == b.to_lowercase()
            }),
            3 => of_one(r#"contains(#, "b")"#, self.text(below), |it| it.contains(['b', 'B'])),
            4 => with_nulls("(# AND #)", self.condition(below), self.condition(below), settled_by(false)),
            5 => with_nulls("(# OR #)", self.condition(below), self.condition(below), settled_by(true)),
            _ => of_one("NOT #", self.condition(below), |it| !it),
        }
    }
}

const PARSE: &str = r"| parse said /q(?<part>[^ ]+)q/";

/// With each number, and each text that holds one, in one spelling.
fn respelt(value: Value) -> Value {
    match value {
        Value::Array(all) => all.into_iter().map(respelt).collect(),
        Value::Object(all) => all.into_iter().map(|(_, value)| respelt(value)).collect(),
        other => other
            .to_string()
            .trim_matches('"')
            .parse()
            .ok()
            .filter(|_| !other.to_string().contains('_'))
            .map_or(other, |it| shown(Some(&it))),
    }
}

fn shown(number: Option<&BigDecimal>) -> Value {
    number.map(|it| it.normalized().to_plain_string()).into()
}

#[test]
fn random_formulas_equal_the_model() {
    for seed in 0..400 {
        let mut maker = Maker::new(seed);
        let ((n, numbers), (t, texts), (c, conditions)) =
            (maker.number(3), maker.text(3), maker.condition(3));
        let query = format!("{PARSE} | eval n = {n}, t = {t}, c = {c} | fields n, t, c");
        let expected =
            (0..numbers.len()).map(|at| json!([shown(numbers[at].as_ref()), texts[at], conditions[at]]));
        assert_eq!(
            respelt(rows(&query, &maker.file(), 1).unwrap()),
            Value::from_iter(expected),
            "{seed}: {query}"
        );
    }
}

#[test]
fn random_tables_equal_the_model_however_the_lines_are_shared_out() {
    for seed in 0..300 {
        let mut maker = Maker::new(seed);
        let ((n, numbers), (t, texts), (g, groups)) = (maker.number(2), maker.text(2), maker.condition(1));
        let ((c, is_left_out), percent) = (maker.condition(1), maker.random.random_range(0..=100usize));
        let mut members = BTreeMap::<_, Vec<usize>>::new();
        for at in (0..numbers.len()).filter(|&at| is_left_out[at] != Some(true)) {
            members.entry((groups[at].is_none(), groups[at])).or_default().push(at);
        }
        let expected = members.into_iter().map(|((_, group), mut lines)| {
            lines.sort_by_key(|&at| maker.lines[at].second);
            let texts = Vec::from_iter(lines.iter().filter_map(|&at| texts[at].as_ref()));
            let mut rising = Vec::from_iter(lines.iter().filter_map(|&at| numbers[at].as_ref()));
            rising.sort();
            let percentile = rising.len().checked_sub(1).map(|last| {
                let (below, above) = (rising[last * percent / 100], rising[(last * percent).div_ceil(100)]);
                below + (above - below) * BigDecimal::new((last * percent % 100).into(), 2)
            });
            let values = Some(BTreeSet::from_iter(&texts)).filter(|it| !it.is_empty());
            json!([
                group,
                lines.len().to_string(),
                shown(percentile.as_ref()),
                values,
                texts.first(),
                texts.last()
            ])
        });
        let query = format!(
            "{PARSE} | eval c = {c} | where NOT c = true | eval n = {n}, t = {t}, g = {g}
             | stats count, p{percent}(n), values(t), first(t), last(t) by g"
        );
        let table = rows(&query, &maker.file(), 1 + seed as usize % 5).unwrap();
        assert_eq!(respelt(table), Value::from_iter(expected), "{seed}: {query}");
    }
}

#[test]
fn a_search_with_its_prefilter_and_a_rule_find_the_same_parsed_values() {
    let mut found = 0;
    for seed in 0..300 {
        let mut maker = Maker::new(seed);
        let (wanted, file) = (any_text(&mut maker.random).to_lowercase(), maker.file());
        let filter = parse(&format!("{PARSE} | where part = \"{wanted}\"*")).unwrap().filter;
        let is_wanted =
            |line: &Line| line.part.as_ref().is_some_and(|it| it.to_lowercase().starts_with(&wanted));
        let expected =
            Vec::from_iter((1..).zip(&maker.lines).filter(|(_, line)| is_wanted(line)).map(|it| it.0));
        assert_eq!(scan(&filter, &file, 500), expected, "{seed}: {filter}");
        let rule = Matcher::new(&filter).unwrap();
        for_each_record(&file, |record| {
            assert_eq!(rule.matches(record), expected.contains(&record.number()))
        });
        found += expected.len();
    }
    assert!(found > 300);
}

#[test]
fn no_function_fails_on_odd_arguments() {
    let error = parse("| eval x = nothing()").unwrap_err().suggestion.unwrap();
    let functions = Vec::from_iter(error.trim_start_matches("there are ").split(", "));
    let odd = [
        "0",
        "-1",
        "0.5",
        "1e400",
        "-1e-400",
        "9223372036854775807",
        "-9223372036854775808",
        "32767",
        "-32768",
        "99999999999999999999999999999999999999",
        "-99999999999999999999999999999999999999",
        "\"\"",
        "null",
        "true",
        "list",
        "object",
        "@raw",
        "@time",
        "2262-01-01",
        "far",
        "\"::1\"",
        "/(é)?/",
        "\"%s\"",
        "\"UTC\"",
    ];
    let line = br#"{"list":[1,"\u00e9",null,[2]],"object":{"a":1},"far":"9999-12-30T00:00:00Z"}"#;
    let (mut random, mut ran) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..20_000 {
        let arguments = Vec::from_iter((0..random.random_range(1..4)).map(|_| pick(&mut random, &odd)));
        let formula = match random.random_bool(0.8) {
            true => format!("{}({})", pick(&mut random, &functions), arguments.join(", ")),
            false => arguments.join(pick(&mut random, &[" + ", " - ", " * ", " / ", " % ", " < ", " = "])),
        };
        let query = format!("| eval x = {formula} | fields x");
        if parse(&query).is_ok() {
            assert!(rows(&query, line, 1).is_ok(), "{query}");
            ran += 1;
        }
    }
    assert!(ran > 5000);
}
