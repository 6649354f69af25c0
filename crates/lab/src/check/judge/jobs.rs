//! A detached search that has ended runs again only for an order to index one of its sources again.

use std::ops::Range;

use super::{Promise, Verdict};
use crate::check::history::{Entry, Event, Seconds};

pub fn judge(history: &[Entry], verdict: &mut Verdict) {
    let mut orders = Vec::from_iter(history.iter().filter_map(order_of));
    // An order explains one restart of a job, so the one that lapses first is used first.
    orders.sort_by(|a, b| a.1.end.total_cmp(&b.1.end));
    for entry in history {
        let Event::Asked { question, pages } = &entry.event else { continue };
        let is_searched = |source| question.source.as_deref().is_none_or(|it| it == source);
        let mut unused = Vec::from_iter(orders.iter().filter(|(source, _)| is_searched(*source)));
        for restart in pages.iter().flat_map(|page| &page.restarts) {
            match unused.iter().position(|(_, it)| it.start < restart.end && restart.start < it.end) {
                Some(at) => _ = unused.remove(at),
                None => {
                    let what = format!("a job ran again during {restart:.3?} with no order: {question:?}");
                    verdict.accuse(Promise::Converges, restart.start, what);
                }
            }
        }
    }
}

/// Its source, and when it can have taken effect.
fn order_of(entry: &Entry) -> Option<(&str, Range<Seconds>)> {
    let Event::OrderedReindexing { source, acknowledged } = &entry.event else { return None };
    Some((source, entry.start..if *acknowledged { entry.end } else { f64::INFINITY }))
}
