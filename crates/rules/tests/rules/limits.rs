//! No text of a rule takes more than a bounded stack, memory and time.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use spoor_rules::{Rule, RuleSet, load};

use crate::{matched_ids, refusal, rule_set, source};

fn sigma(key: &str, values: impl Iterator<Item = String>) -> String {
    let values: String = values.map(|value| format!("      - '{value}'\n")).collect();
    format!("id: r\ndetection:\n  condition: s\n  s:\n    {key}:\n{values}")
}

#[test]
fn depth_is_counted_through_aliases_in_new_and_saved_rules() {
    let rule = |links: usize| {
        let link = |at: usize| format!("x{at}: &a{at} {}*a{}{}\n", "[".repeat(10), at - 1, "]".repeat(10));
        let anchors: String = (1..=links).map(link).collect();
        format!("id: r\nx0: &a0 ann\n{anchors}detection: {{s: *a{links}, condition: s}}")
    };
    assert_eq!(matched_ids(&rule_set(&rule(2)), &source("s"), "ann"), ["r"]);
    for links in [4, 20] {
        assert!(refusal(&rule(links)).contains("nested too deeply"));
        assert!(Rule::restore(&rule(links), 1).is_err());
    }
}

#[test]
fn a_rule_under_many_paths_is_visited_once() {
    let names = |level: usize| Vec::from_iter((0..30).map(|at| format!("r{level}x{at}")));
    let correlation = |id: &str, level: usize| {
        let rules = names(level).join(", ");
        format!(
            "id: {id}\ncorrelation: {{type: event_count, rules: [{rules}], timespan: 5m, condition: {{gte: 1}}}}"
        )
    };
    let mut rules = Vec::from_iter(names(0).iter().map(|id| format!("id: {id}\nquery: ann")));
    (1..8).for_each(|level| rules.extend(names(level).iter().map(|id| correlation(id, level - 1))));
    rules.push(correlation("top", 7));
    let set = rule_set(&rules.join("\n---\n"));
    assert_eq!(set.bases_of(set.get("top").unwrap()).len(), 30);
}

#[test]
fn values_are_counted_while_they_are_expanded() {
    let dashed = (0..200).map(|at| format!("a{at} -a -b -c -d"));
    let rule = sigma("a|windash|base64offset|contains", dashed.chain(["*".to_owned()]));
    assert!(refusal(&rule).contains("more than 200000 values"), "its last value is never reached");
    let long = sigma("a|windash|base64", [format!("-a -b -c -d -e {}", "x".repeat(100_000))].into_iter());
    let wild = sigma("a", ["?".repeat(2_000_000)].into_iter());
    let aliased = format!(
        "id: r\ndetection:\n  s: {{a: {}}}\n  condition: s{}",
        "x".repeat(1 << 20),
        " or s".repeat(200)
    );
    for rule in [long, wild, aliased] {
        assert!(refusal(&rule).contains("too large"));
    }
    rule_set(&sigma("a", (0..200_000).map(|at| format!("{at:025}x"))));
}

#[test]
fn regular_expressions_are_bounded_by_their_compiled_size() {
    assert!(refusal(&sigma("a|re", (1..40).map(|at| format!(r"\pL{{100}}\d{{{at}}}")))).contains("32 MiB"));
    rule_set(&sigma("a|re", (0..500).map(|at| format!(r"tool{at}\.exe"))));
}

#[test]
fn many_small_rules_that_expand_share_one_limit() {
    let condition = ["s"; 50].join(" or ");
    let rule =
        |at| format!("id: r{at}\ndetection: {{s: {{a: {}}}, condition: {condition}}}", "x".repeat(1 << 20));
    let loaded = load(Vec::from_iter((0..14).map(rule)).join("\n---\n").as_bytes());
    assert!(
        loaded[0].is_ok() && loaded.last().unwrap().as_ref().is_err_and(|it| it.reason.contains("together"))
    );
}

#[test]
fn filters_apply_to_a_record_as_decoded_or_as_written_but_not_mixed() {
    let filter =
        |id, field| format!("id: {id}\nfilter: {{rules: any, s: {{{field}: a.b}}, condition: not s}}\n---\n");
    let set =
        rule_set(&(filter("f", "x") + &filter("g", "y") + "id: r\ndetection: {s: {z: c.d}, condition: s}"));
    for (line, fires) in [
        (r#"{"z":"c.d"}"#, true),
        (r#"{"z":"c.d","y":"a.b"}"#, false),
        (r#"{"z":"c.d","x":"a%2Eb"}"#, true),
        (r#"{"z":"c.d","x":"a%2Eb","y":"a.b"}"#, false),
        (r#"{"z":"c%2Ed","x":"a%2Eb"}"#, false),
    ] {
        assert_eq!(!matched_ids(&set, &source("s"), line).is_empty(), fires, "{line}");
    }
}

#[test]
fn fitting_rules_together_takes_a_few_rounds_and_bounded_links() {
    let refusals = |yaml: String| {
        RuleSet::compile(load(yaml.as_bytes()).into_iter().map(Result::unwrap)).refusals().to_vec()
    };
    let link = |at: usize| {
        let counting = format!("type: event_count, rules: [r{at}], timespan: 5m, condition: {{gte: 1}}");
        format!("---\nid: r{}\ncorrelation: {{{counting}}}\n", at + 1)
    };
    let chain = refusals((0..300).map(link).collect());
    assert!(chain.len() == 300 && chain.iter().filter(|it| it.reason.contains("there is none")).count() < 10);

    let pair = |at| {
        let filter = "{rules: any, s: {a: b}, condition: not s}";
        format!(
            "---\nid: r{at}\nlogsource: {{product: a}}\nquery: a\n---\nid: f{at}\nlogsource: {{product: b}}\nfilter: {filter}\n"
        )
    };
    assert!(refusals((0..3_300).map(pair).collect())[0].reason.contains("too many filters"));
}

#[test]
fn a_generated_rule_is_refused_or_runs_as_its_backtest_does() {
    const MODIFIERS: &str =
        "re re re|i re|m contains startswith endswith windash base64offset wide all cased neq hour";
    const PIECES: &str =
        r"a b é / - ? * . + ( ) [ ] [^ (?i) (?x) | ^ $ \\ \b \B \w \R \z \Q \E {2} {,2} \p{Lu} \x{ff} &a *a";
    let mut random = StdRng::seed_from_u64(1);
    let mut some = |words: &str, most: usize, between: &str| {
        let (words, count) = (Vec::from_iter(words.split(' ')), random.random_range(1..=most));
        Vec::from_iter((0..count).map(|_| *words.choose(&mut random).unwrap())).join(between)
    };
    let (mut loaded, mut matched) = (0, 0);
    for _ in 0..600 {
        let key = format!("{}|{}", some("cs-uri-query cs-uri cs-referer", 1, ""), some(MODIFIERS, 2, "|"));
        let yaml = sigma(&key, [some(PIECES, 5, "")].into_iter()) + "logsource: {category: webserver}";
        let Ok(rule) = load(yaml.as_bytes()).remove(0) else { continue };
        let mut text = || some("a b é / - %61 A", 3, "");
        let line =
            |_| json!({ "cs-uri-stem": text(), "cs-uri-query": text(), "cs(Referer)": text() }).to_string();
        let log = Vec::from_iter((0..10).map(line)).join("\n");
        loaded += 1;
        matched += matched_ids(&RuleSet::compile([rule]), &source("s"), &log).len();
    }
    assert!(loaded > 150 && matched > 100, "{loaded} {matched}");
}
