//! The part of a backtest that asks whether a combination was seen before the backtest's times.

use spoor_alerts::{RuleHistory, Seen};
use spoor_model::TimeRange;
use spoor_rules::{Candidate, CountingBacktest, Finding};
use spoor_search::{GapCode, GapReason, SearchRequest, Summary};

use crate::rule_history::HistorySearches;
use crate::state::Node;

/// Those that may be new stay, and the summary gets the gaps that leave them in doubt. So do any other rule's findings.
pub(super) async fn without_known(
    node: &Node,
    backtest: &CountingBacktest,
    findings: Vec<Finding>,
    mut request: SearchRequest,
    summary: &mut Summary,
) -> Result<Vec<Finding>, String> {
    let (Some(rule), Some(start)) = (backtest.first_seen(), request.from) else { return Ok(findings) };
    let candidate = |finding: &Finding| {
        let mut it =
            Candidate::new(finding.combination.clone()?, TimeRange::at(finding.alert.time), rule.window);
        it.reach.to = start;
        Some(it)
    };
    let candidates = Vec::from_iter(findings.iter().filter_map(candidate));
    let _pin = node.catalog.pin_for(&mut request).await.map_err(|error| error.to_string())?;
    let (snapshot, sources) = (request.snapshot.take().expect("it was just pinned"), request.sources.take());
    let searcher = HistorySearches { searcher: node.searcher.clone(), asker: request };
    let filters = backtest.searches().iter().map(|it| (it.source, it.filter.clone())).collect();
    let history = RuleHistory { searcher: &searcher, snapshot: &snapshot, rule, filters };
    let answers = history.seen(&Vec::from_iter(&candidates)).await;
    for answer in &answers {
        let Seen::Unknown(gap) = answer else { continue };
        let reason =
            GapReason::new(GapCode::Other, format!("earlier lines may have been missed: {}", gap.reason));
        for source in sources.iter().flatten().filter(|it| gap.source.is_empty() || **it == gap.source) {
            let uncovered = reason.over(source, gap.time);
            summary.uncovered.extend((!summary.uncovered.contains(&uncovered)).then_some(uncovered));
        }
    }
    Ok(findings
        .into_iter()
        .zip(answers)
        .filter(|(_, seen)| *seen != Seen::Before)
        .map(|(it, _)| it)
        .collect())
}
