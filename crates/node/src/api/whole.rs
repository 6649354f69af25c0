//! An answer as one JSON document, for programs that cannot read JSON lines.
//!
//! Nothing is sent until the search has ended, so a search that fails is a refusal and never a short answer.

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::StreamExt;
use serde::Serialize;
use spoor_search::{Event, Events, Reservation, SearchError};

use super::Reply;
use crate::error::ApiError;

const BYTES_MAX: usize = 64 << 20;
/// The lists, which may be half empty, and the document.
const COPIES: usize = 3;
const RESERVED_AT_ONCE: usize = 256 << 10;

/// The elements of a JSON array, without its brackets.
#[derive(Default)]
struct List(Vec<u8>);

impl List {
    /// Gives the bytes that it added.
    fn push(&mut self, item: &impl Serialize) -> usize {
        let before = self.0.len();
        self.0.extend((before > 0).then_some(b','));
        serde_json::to_writer(&mut self.0, item).expect("plain data always encodes");
        self.0.len() - before
    }
}

pub(super) async fn document(mut events: Events, mut memory: Reservation) -> Reply {
    let [mut lines, mut rows, mut indicators, mut rejected, mut skipped] = <[List; 5]>::default();
    let (mut bytes, mut reserved) = (0, RESERVED_AT_ONCE);
    let summary = loop {
        bytes += match &events
            .next()
            .await
            .ok_or_else(|| ApiError::unavailable("the search was cut short"))?
        {
            event @ Event::Line(_) => lines.push(event),
            Event::Row { values } => rows.push(values),
            event @ Event::Indicator(_) => indicators.push(event),
            event @ Event::Rejected(_) => rejected.push(event),
            event @ Event::Skipped { .. } => skipped.push(event),
            Event::Scan(_) | Event::Progress(_) => 0,
            event @ Event::Summary(_) => break serde_json::to_vec(event).expect("plain data always encodes"),
            Event::Error { error } => return Err(ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error)),
        };
        if bytes > BYTES_MAX {
            let advice = "set a `limit` and follow the cursor, or read it as JSON lines";
            return Err(SearchError::TooLarge(format!(
                "one document holds {} MiB; {advice}",
                BYTES_MAX >> 20
            ))
            .into());
        } else if bytes > reserved {
            reserved = bytes + RESERVED_AT_ONCE;
            memory.hold(COPIES * reserved)?;
        }
    };
    let pieces: [&[u8]; _] = [
        br#"{"lines":["#,
        &lines.0,
        br#"],"rows":["#,
        &rows.0,
        br#"],"indicators":["#,
        &indicators.0,
        br#"],"rejected":["#,
        &rejected.0,
        br#"],"skipped":["#,
        &skipped.0,
        br#"],"summary":"#,
        &summary,
        b"}",
    ];
    Ok(([(CONTENT_TYPE, "application/json")], pieces.concat()).into_response())
}
