//! Searches for the duties that wait until a gap has closed.

use futures::{StreamExt, stream};
use spoor_catalog::Ledger;
use spoor_model::TimeRange;

use crate::{Event, Events, GapCode, SearchError, SearchRequest, Searcher, Uncovered};

const LOOKUPS_AT_ONCE: usize = 32;

impl Searcher {
    /// As [`Self::search`], but lines that a new version of their file is known to lack count as deleted. Only the ledger
    /// can tell those from the lines of a changed file that has yet to be indexed again.
    pub async fn search_for_a_duty(&self, request: SearchRequest) -> Result<Events, SearchError> {
        let catalog = self.local.catalog.clone();
        let settle = move |mut event| {
            let ledger = catalog.ledger();
            async move {
                if let Event::Summary(summary) = &mut event {
                    let gaps = std::mem::take(&mut summary.uncovered)
                        .into_iter()
                        .map(|gap| settled(ledger.clone(), gap));
                    summary.uncovered =
                        stream::iter(Vec::from_iter(gaps)).buffered(LOOKUPS_AT_ONCE).collect().await;
                }
                event
            }
        };
        Ok(self.search(request).await?.then(settle).boxed())
    }
}

async fn settled(ledger: Ledger, mut gap: Uncovered) -> Uncovered {
    if gap.code == GapCode::FileChanged
        && let Some((state, key)) = ledger.snapshot().source_named(&gap.source).zip(gap.file.as_ref())
        && let Ok(earlier) = ledger.displaced(state.source.id, key).await
    {
        let time = TimeRange { from: gap.from, to: gap.to };
        if earlier.iter().any(|it| it.facts.gone && it.time().overlaps(time)) {
            gap.code = GapCode::FileDeleted;
        }
    }
    gap
}
