//! Searches the periods of scheduled rules, for their duty and for backtests.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use spoor_alerts::{FoundLine, PeriodAnswer, PeriodFailure, PeriodSearch, PeriodSearcher};
use spoor_indexer::Indexer;
use spoor_model::{GapKind, SourceId};
use spoor_query::TooLarge;
use spoor_search::{Event, GapCode, Line, SearchError, SearchRequest, Searcher, Summary};

const PRINCIPAL: &str = "(scheduled rules)";

pub(crate) struct Periods {
    pub searcher: Searcher,
    pub indexer: Indexer,
}

impl PeriodSearcher for Periods {
    fn lag(&self, sources: &BTreeSet<SourceId>) -> Option<Duration> {
        Duration::try_from_secs_f64(self.indexer.lag(|id| sources.contains(&id)).seconds?).ok()
    }

    fn answer(
        &self,
        PeriodSearch { query, time, sources }: PeriodSearch,
    ) -> BoxFuture<'_, Result<PeriodAnswer, PeriodFailure>> {
        let request = SearchRequest {
            query,
            from: Some(time.from),
            to: Some(time.to),
            sources: Some(sources),
            principal: PRINCIPAL.to_owned(),
            is_background: true,
            ..SearchRequest::default()
        };
        let judged = search(&self.searcher, request, |_| {}).map(|outcome| match outcome {
            Ok((answer, _)) => Ok(answer),
            Err(SearchError::OverLimit(_)) => Err("its search would pass the scan limit".to_owned().into()),
            Err(error) => {
                let reason = error.to_string();
                // An error that ends a running search has only its text.
                let is_crowded_out = matches!(error, SearchError::Overloaded)
                    || reason.contains(&TooLarge::Budget.to_string());
                Err(PeriodFailure { reason, is_crowded_out })
            }
        });
        judged.boxed()
    }
}

/// Shows each event that the answer takes. Both it and the summary have the gaps.
pub(crate) async fn search(
    searcher: &Searcher,
    request: SearchRequest,
    mut show: impl FnMut(Event),
) -> Result<(PeriodAnswer, Summary), SearchError> {
    let request = SearchRequest { limit: Some(PeriodAnswer::ROWS_MAX as u64 + 1), fields: true, ..request };
    let (mut events, mut answer) = (searcher.search(request).await?, PeriodAnswer::default());
    while let Some(event) = events.next().await {
        let is_taken = match event.clone() {
            Event::Row { values } => answer.push(values, None),
            Event::Line(Line { source, file, record, time, time_guessed, raw, fields, .. }) => {
                let (source, file) = (source.to_string(), file.to_string());
                let line = FoundLine { source, file, record, time, time_guessed, raw };
                answer.push(fields.unwrap_or_default(), Some(line))
            }
            Event::Summary(mut summary) => {
                // That is the query's own limit, or the answer knows that it has more.
                summary.uncovered.retain(|gap| gap.code != GapCode::Limit);
                for gap in &summary.uncovered {
                    // A period that retention has taken whole is not judged either.
                    let kind = gap.code.kind().unwrap_or(GapKind::Lasting);
                    answer.note_gap(kind, format!("{}: {}", gap.source, gap.reason));
                }
                return Ok((answer, summary));
            }
            Event::Error { error } => return Err(SearchError::Unavailable(error)),
            _ => false,
        };
        if is_taken {
            show(event);
        }
    }
    Err(SearchError::Unavailable("the search was cut short".to_owned()))
}
