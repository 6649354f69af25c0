//! Searches on behalf of counting, for lines that were indexed before their rule was saved.

use std::sync::{Arc, OnceLock, Weak};

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use spoor_alerts::{LineSearch, Searched};
use spoor_catalog::{Catalog, Snapshot};
use spoor_model::{GapKind, TimeRange};
use spoor_rules::BacktestSearch;
use spoor_search::{Event, GapCode, SearchError, SearchRequest, Uncovered};

use crate::state::Node;

const PRINCIPAL: &str = "(counting)";

/// Counting starts before the rest of the node, and tries again later if a search fails meanwhile.
pub(crate) fn line_search(catalog: Catalog, node: Arc<OnceLock<Weak<Node>>>) -> LineSearch {
    Arc::new(move |search, time| {
        let failed = move |reason| stream::iter([Searched::Gap(time, reason)]).boxed();
        let started = start(catalog.latest(), node.get().and_then(Weak::upgrade), search, time);
        started.map(move |rows| rows.unwrap_or_else(failed)).flatten_stream().boxed()
    })
}

async fn start(
    snapshot: Arc<Snapshot>,
    node: Option<Arc<Node>>,
    search: BacktestSearch,
    time: TimeRange,
) -> Result<BoxStream<'static, Searched>, String> {
    let node = node.ok_or("the node is not running")?;
    let Some(source) = snapshot.source(search.source) else { return Ok(stream::empty().boxed()) };
    let request = SearchRequest {
        query: search.query(),
        from: Some(time.from),
        to: Some(time.to),
        sources: Some(vec![source.source.name.clone()]),
        filters: Some([(search.source, search.filter)].into()),
        exact_fields: true,
        principal: PRINCIPAL.to_owned(),
        ..SearchRequest::default()
    };
    let events = match node.searcher.search_for_a_duty(request).await {
        Err(error @ SearchError::OverLimit(_)) => {
            return Ok(stream::iter([Searched::LastingGap(time, error.to_string())]).boxed());
        }
        started => started.map_err(|error| error.to_string())?,
    };
    let cut_short = stream::iter([Event::Error { error: "the search was cut short".to_owned() }]);
    let mut has_ended = false;
    let convert = move |event| match event {
        _ if has_ended => Vec::new(),
        Event::Row { values } => vec![match serde_json::from_value(values.into()) {
            Ok(row) => Searched::Row(row),
            Err(error) => Searched::Gap(time, error.to_string()),
        }],
        Event::Summary(summary) => {
            has_ended = true;
            summary.uncovered.into_iter().filter_map(gap_of).collect()
        }
        Event::Error { error } => vec![Searched::Gap(time, error)],
        _ => Vec::new(),
    };
    Ok(events.chain(cut_short).map(convert).flat_map(stream::iter).boxed())
}

fn gap_of(Uncovered { from, to, code, reason, .. }: Uncovered) -> Option<Searched> {
    // These hide no line that is indexed. The rule itself judges the commits that bring theirs.
    if matches!(code, GapCode::Backfill | GapCode::FilesFailed | GapCode::OlderReading | GapCode::Undecoded) {
        return None;
    }
    let gap = if code.kind()? == GapKind::Lasting { Searched::LastingGap } else { Searched::Gap };
    Some(gap(TimeRange { from, to }, reason))
}
