//! The rule engine, through its public interface.

mod cloud;
mod counting;
mod expiry;
mod first_seen;
mod limits;
mod loading;
mod mapped;
mod misses;
mod modifiers;
mod nesting;
mod ocsf;
mod pcre;
mod public_rules;
mod routing;
mod security_lake;
mod shipped;

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use spoor_model::{Source, SourceId, SourceSettings, Timestamp};
use spoor_query::Matcher;
use spoor_records::{Parser, ReadOptions, Record, loose_file, read_file};
use spoor_rules::{Detector, RuleKind, RuleSet, load};

fn source(name: &str) -> Source {
    let (name, settings) = (name.to_owned(), SourceSettings::default());
    Source { id: SourceId(1), name, url: String::new(), added_at: Timestamp::default(), settings }
}

fn rule_set(yaml: &str) -> RuleSet {
    let set = RuleSet::compile(load(yaml.as_bytes()).into_iter().map(|rule| rule.expect(yaml)));
    assert_eq!(set.refusals(), []);
    set
}

/// The reason for the first refusal, whether on loading or on linking.
fn refusal(yaml: &str) -> String {
    match load(yaml.as_bytes()).into_iter().collect::<Result<Vec<_>, _>>() {
        Err(refusal) => refusal.reason,
        Ok(rules) => RuleSet::compile(rules).refusals().first().expect(yaml).reason.clone(),
    }
}

fn for_each_record(log: &[u8], source: &Source, mut visit: impl FnMut(&Record<'_>)) {
    let (mut parser, file) =
        (Parser::default(), loose_file("test.log", Timestamp::from_seconds(1_800_000_000)));
    read_file(log, file, &source.settings.read, ReadOptions::default(), |block| {
        block.records().for_each(|raw| visit(&parser.parse(block, raw)));
        ControlFlow::Continue(())
    })
    .unwrap();
}

/// Each match as the record's number and the rule's ID.
///
/// Also asserts that every rule's backtest, which has no prefilter and no router, finds the very same.
fn matches(set: &RuleSet, source: &Source, log: &[u8]) -> Vec<(u64, String)> {
    let plain = set.rules().iter().filter(|rule| matches!(rule.kind(), RuleKind::Sigma | RuleKind::Native));
    let backtests: Vec<_> = plain
        .filter_map(|rule| {
            Some((&rule.info().id, Matcher::new(&set.backtest_filter(rule, source)?).unwrap()))
        })
        .collect();
    let mut detector = Detector::new(set, source);
    let mut found = Vec::new();
    for_each_record(log, source, |record| {
        let mut live = BTreeSet::new();
        detector.detect(record, |matched| assert!(live.insert(matched.rule.id.clone())));
        let searched = backtests.iter().filter(|(_, matcher)| matcher.matches(record));
        let searched: BTreeSet<_> = searched.map(|(id, _)| (*id).clone()).collect();
        assert_eq!(live, searched, "live and backtest differ on {}", String::from_utf8_lossy(record.raw()));
        found.extend(live.into_iter().map(|id| (record.number(), id)));
    });
    found
}

fn matched_ids(set: &RuleSet, source: &Source, log: &str) -> Vec<String> {
    matches(set, source, log.as_bytes()).into_iter().map(|(_, id)| id).collect()
}
