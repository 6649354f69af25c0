//! Gives rules their lists from files. A test needs no node, so it cannot have the stored ones.

use anyhow::{Context, Result, ensure};
use spoor_lists::{FeedOptions, Header, read_entries};
use spoor_model::Environment;
use spoor_query::{Lists, Members};
use spoor_rules::{Rule, RuleSet};

use crate::commands::list::is_a_table;
use crate::commands::sweep::read_file;

/// Each list is `NAME=FILE`, or `NAME:COLUMN=FILE`. With `only_samples`, those that no sample can reach may be left out.
pub fn with_lists(rules: Vec<Rule>, files: &[String], only_samples: bool) -> Result<Vec<Rule>> {
    if rules.iter().all(|rule| rule.is_bound()) {
        return Ok(rules);
    }
    let mut lists = Lists::new();
    for list in files {
        let (name, file) = list.split_once('=').context("write --list NAME=FILE")?;
        let mut parts = name.split(':').map(str::to_owned);
        let (name, columns, now) =
            (parts.next().unwrap_or_default(), parts.collect(), Environment::system().now());
        let header = if is_a_table(file.as_ref()) { Header::Said } else { Header::NotSaid };
        let entries = read_entries(&read_file(file.as_ref())?, FeedOptions { columns, header, now })?;
        lists.insert(name, Members::of_entries(&entries).into());
    }
    let set = RuleSet::compile(rules.clone());
    let tested = rules.iter().filter(|rule| !only_samples || rule.has_samples());
    for (name, _) in tested.flat_map(|rule| set.bases_of(rule)).flat_map(Rule::lists_to_bind) {
        ensure!(
            lists.contains_key(name),
            "a rule names the list {name}; give its entries with --list {name}=FILE"
        );
    }
    let rules = Vec::from_iter(rules.iter().map(|it| it.with_lists(&lists)));
    rules.iter().try_for_each(Rule::check_lists)?;
    Ok(rules)
}
