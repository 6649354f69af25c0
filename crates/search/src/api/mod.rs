//! What callers send and get back. The JSON forms are the HTTP API's.

mod event;
mod request;

pub use event::{
    Cost, Event, Explanation, IndicatorReport, Line, Progress, QueryState, RunningQuery, Stats, Status,
    Summary, Uncovered,
};
pub use request::{
    AlertRef, ContextRequest, Hold, Scope, SearchError, SearchRequest, SweepRequest, Tuning, VersionChoice,
    some_sources,
};
