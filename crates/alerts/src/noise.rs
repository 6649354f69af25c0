//! How many alerts each rule has raised, and what became of them.
//!
//! It reads summaries and triage, and no alert.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use spoor_lists::List;
use spoor_model::Timestamp;

use crate::RuleBook;
use crate::batch::RuleKey;
use crate::error::Result;
use crate::spans::{self, Sought};
use crate::stored::Backend;
use crate::triage::{Reader, Reason};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Noise {
    pub rule: String,
    /// The sum of those below.
    pub alerts: u64,
    pub open: u64,
    pub true_positive: u64,
    pub benign: u64,
    pub false_positive: u64,
    pub duplicate: u64,
}

/// Of the live alerts of the present rules and lists, the noisiest first.
pub(crate) async fn since(backend: &Backend, book: &RuleBook, since: Timestamp) -> Result<Vec<Noise>> {
    let ledger = backend.catalog.confirmed_ledger().await?;
    let rules = book.as_written(ledger.snapshot()).await?;
    let lists = Vec::from_iter(List::all(ledger.snapshot())?.iter().map(|list| list.rule().id));
    let (mut triage, mut by_rule) = (Reader::new(backend, ledger.snapshot())?, BTreeMap::<_, Noise>::new());
    let sought = Sought { rule: None, since: Some(since), positions: 0..u64::MAX, newest_first: false };
    let mut sections = spans::sections(backend.clone(), ledger, sought);
    while let Some(section) = sections.try_next().await? {
        if section.label.historical {
            continue;
        }
        for state in triage.touches(section.place).await?.states(section.matches) {
            let noise = by_rule.entry(section.label.rule).or_default();
            noise.alerts += 1;
            *match state.reason {
                None => &mut noise.open,
                Some(Reason::TruePositive) => &mut noise.true_positive,
                Some(Reason::Benign) => &mut noise.benign,
                Some(Reason::FalsePositive) => &mut noise.false_positive,
                Some(Reason::Duplicate) => &mut noise.duplicate,
            } += 1;
        }
    }
    let ids = rules.rules().iter().map(|rule| &rule.info().id).chain(&lists);
    let mut all = Vec::from_iter(
        ids.filter_map(|id| Some(Noise { rule: id.clone(), ..by_rule.remove(&RuleKey::of(id))? })),
    );
    all.sort_by_key(|noise| Reverse(noise.alerts));
    Ok(all)
}
