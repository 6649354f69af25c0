//! Searches the past on behalf of rules with `first_seen`, for their duties and for backtests.

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use spoor_alerts::{Found, HistoryGap, HistorySearch, HistorySearcher};
use spoor_model::{GapKind, TimeRange, Timestamp};
use spoor_search::{Event, GapCode, SearchError, SearchRequest, Searcher, Uncovered};

const PRINCIPAL: &str = "(first sightings)";

pub struct HistorySearches {
    pub(crate) searcher: Searcher,
    /// Says who asks, with what rights and scan limit.
    pub(crate) asker: SearchRequest,
}

impl HistorySearches {
    pub fn for_duties(searcher: Searcher) -> Self {
        Self {
            searcher,
            asker: SearchRequest { principal: PRINCIPAL.to_owned(), ..SearchRequest::default() },
        }
    }
}

impl HistorySearcher for HistorySearches {
    fn search(&self, search: HistorySearch) -> BoxStream<'static, Found> {
        let HistorySearch { snapshot, query, filters, conditions, time, limit } = search;
        let names = filters.keys().filter_map(|id| Some(snapshot.source(*id)?.source.name.clone()));
        let request = SearchRequest {
            query,
            from: Some(time.from).filter(|it| *it > Timestamp::MIN),
            to: Some(time.to).filter(|it| *it < Timestamp::MAX),
            sources: Some(names.collect()),
            filters: Some(filters),
            conditions,
            limit: Some(limit),
            exact_fields: true,
            snapshot: Some(snapshot),
            ..self.asker.clone()
        };
        let whole = move |kind, reason| HistoryGap { kind, source: String::new(), time, reason };
        let failure = move |reason| Found::Gap(whole(GapKind::Passing, reason));
        let mut has_ended = false;
        let convert = move |event| match event {
            _ if has_ended => Vec::new(),
            Event::Row { values } => vec![match serde_json::from_value(values.into()) {
                Ok(row) => Found::Row(row),
                Err(error) => failure(error.to_string()),
            }],
            Event::Summary(summary) => {
                has_ended = true;
                summary.uncovered.into_iter().filter_map(gap_of).collect()
            }
            Event::Error { error } => {
                has_ended = true;
                vec![failure(error)]
            }
            _ => Vec::new(),
        };
        let searcher = self.searcher.clone();
        let start = async move {
            let cut_short = stream::iter([Event::Error { error: "the search was cut short".to_owned() }]);
            let refusal = match searcher.search_for_a_duty(request).await {
                Ok(events) => return events.chain(cut_short).map(convert).flat_map(stream::iter).boxed(),
                Err(SearchError::OverLimit(_)) => Found::OverLimit(whole(
                    GapKind::Lasting,
                    "the search for earlier lines would pass the scan limit".to_owned(),
                )),
                Err(error) => failure(error.to_string()),
            };
            stream::iter([refusal]).boxed()
        };
        start.flatten_stream().boxed()
    }
}

fn gap_of(Uncovered { source, from, to, code, reason, .. }: Uncovered) -> Option<Found> {
    let gap = HistoryGap { kind: code.kind()?, source, time: TimeRange { from, to }, reason };
    Some(if code == GapCode::ScanLimit { Found::OverLimit(gap) } else { Found::Gap(gap) })
}
