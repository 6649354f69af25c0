//! How many alerts each rule has raised, and what became of them.
//!
//! It reads summaries and triage. Alerts are read only to pair the copies of a slow upload with their originals, which
//! count as live since they were delivered so, and which alone have a state.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use spoor_lists::List;
use spoor_model::Timestamp;

use crate::RuleBook;
use crate::batch::RuleKey;
use crate::error::Result;
use crate::spans::{self, Sought};
use crate::stored::Backend;
use crate::triage::{PageReader, Reason};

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
    let rules = book.for_snapshot(ledger.snapshot()).await?;
    let lists = Vec::from_iter(List::all(ledger.snapshot())?.iter().map(|list| list.rule().id));
    let (mut pages, mut by_rule) =
        (PageReader::new(backend, ledger.snapshot())?, BTreeMap::<_, Noise>::new());
    let sought = Sought {
        rule: None,
        since: Some(since),
        positions: 0..u64::MAX,
        // A copy is then met before its original.
        newest_first: true,
        with_copies: true,
    };
    let mut sections = spans::sections(backend.clone(), ledger, sought);
    let mut copied = BTreeMap::<_, HashSet<_>>::new();
    while let Some(section) = sections.try_next().await? {
        let unpaired = copied.entry((section.label.rule, section.label.source)).or_default();
        if section.is_copy {
            unpaired.extend(section.read(backend).await?.entries.iter().map(|entry| entry.id));
            continue;
        }
        if section.label.historical && unpaired.is_empty() {
            continue;
        }
        let are_live = if section.label.historical {
            section.read(backend).await?.entries.iter().map(|entry| unpaired.remove(&entry.id)).collect()
        } else {
            vec![true; section.matches as usize]
        };
        let page = pages.page_of(section.place).await?;
        for (state, _) in page.states(&section).into_iter().zip(are_live).filter(|(_, is_live)| *is_live) {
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
