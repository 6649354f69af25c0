//! What callers send and get back. The JSON forms are the HTTP API's.

mod event;
mod gap;
mod purposes;
mod request;

pub use event::{
    Cost, Event, Explanation, IndicatorReport, Line, Progress, QueryState, RunningQuery, Stats, Status,
    Summary,
};
pub use gap::{GapCode, GapReason, Uncovered};
pub use purposes::Purposes;
pub use request::{
    ContextRequest, Hold, Scope, SearchError, SearchRequest, SweepRequest, Tuning, some_sources,
};
