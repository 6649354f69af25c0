//! What callers send and get back. The JSON forms are the HTTP API's.

mod event;
mod request;

pub use event::{
    Cost, Event, Explanation, IndicatorReport, Line, Progress, QueryState, RunningQuery, Stats, Status,
    Summary, Uncovered,
};
pub use request::{ContextRequest, Scope, SearchError, SearchRequest, SweepRequest, Tuning, some_sources};
