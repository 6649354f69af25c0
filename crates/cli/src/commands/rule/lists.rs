//! Gives rules their lists from files. A test needs no node, so it cannot have the stored ones.

use anyhow::{Context, Result, ensure};
use spoor_query::{Bindings, Feed, FeedOptions, Members, Reference};
use spoor_rules::{Rule, RuleSet};

use crate::commands::list::is_a_table;
use crate::commands::sweep::read_list;

/// Each list is `NAME=FILE`. With `only_samples`, those that no sample can reach may be left out.
pub fn with_lists(rules: &[Rule], lists: &[String], only_samples: bool) -> Result<Vec<Rule>> {
    let mut bindings = Bindings::new();
    for list in lists {
        let (name, file) = list.split_once('=').context("write --list NAME=FILE")?;
        let options = FeedOptions { has_header: is_a_table(file.as_ref()), ..FeedOptions::default() };
        let feed = Feed::read(read_list(file.as_ref())?.0.as_bytes(), &options)?;
        bindings.insert(Reference::List(name.to_owned()), Members::of_entries(feed.entries).into());
    }
    if rules.iter().all(|rule| rule.lists().is_empty()) {
        return Ok(rules.to_vec());
    }
    let set = RuleSet::compile(rules.to_vec());
    let tested = rules.iter().filter(|rule| !only_samples || rule.has_samples());
    for name in tested.flat_map(|rule| set.bases_of(rule)).flat_map(Rule::lists) {
        let is_given = bindings.contains_key(&Reference::List(name.clone()));
        ensure!(is_given, "a rule names the list {name}; give its entries with --list {name}=FILE");
    }
    rules.iter().try_for_each(|rule| rule.check_columns(&bindings))?;
    let bindings = bindings.into();
    Ok(rules.iter().map(|rule| rule.with_lists(&bindings)).collect())
}
