//! Every refusal as `{"error": ...}` with a fitting status.

use std::time::{Duration, Instant};

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use serde_json::{Value, json};
use spoor_alerts::AlertsError;
use spoor_catalog::{CatalogError, CommitError, Refusal};
use spoor_lists::ListsError;
use spoor_search::SearchError;

const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(10);
/// A message may quote what was asked, which may be as long as a request.
const MESSAGE_BYTES_MAX: usize = 16 << 10;

#[derive(Clone, Debug)]
pub(crate) struct ApiError {
    status: StatusCode,
    pub body: Value,
}

impl ApiError {
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        let message = message.to_string();
        let shown = match message.floor_char_boundary(MESSAGE_BYTES_MAX) {
            end if end < message.len() => format!("{}…", &message[..end]),
            _ => message,
        };
        Self { status, body: json!({ "error": shown }) }
    }

    pub fn invalid(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn unavailable(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    /// Shows where in the query a mistake is, to people and to programs.
    pub fn in_query(query: &str) -> impl FnOnce(SearchError) -> Self {
        move |error| {
            let SearchError::Parse(mistake) = error else { return error.into() };
            let body = json!({
                "error": mistake.render(query),
                "message": mistake.message,
                "span": mistake.span,
                "suggestion": mistake.suggestion,
            });
            Self { status: StatusCode::BAD_REQUEST, body }
        }
    }

    pub fn message(&self) -> &str {
        self.body["error"].as_str().unwrap_or_default()
    }

    /// The same request may succeed later.
    pub fn is_passing(&self) -> bool {
        matches!(self.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
    }

    pub fn no_such(kind: &str, name: &str) -> Self {
        Self::new(StatusCode::NOT_FOUND, format!("there is no {kind} named `{name}`"))
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let hint = match self.status {
            StatusCode::UNAUTHORIZED => Some([(header::WWW_AUTHENTICATE, "Bearer")]),
            _ if self.is_passing() => Some([(header::RETRY_AFTER, "1")]),
            _ => None,
        };
        (self.status, hint, Json(self.body)).into_response()
    }
}

impl From<CatalogError> for ApiError {
    fn from(error: CatalogError) -> Self {
        Self::unavailable(error)
    }
}

impl From<CommitError> for ApiError {
    fn from(error: CommitError) -> Self {
        match error {
            CommitError::Refused(Refusal::Invalid(_)) => Self::invalid(error),
            CommitError::Refused(_) => Self::new(StatusCode::CONFLICT, error),
            CommitError::Unknown(_) => Self::unavailable(error),
        }
    }
}

impl From<spoor_indexer::Error> for ApiError {
    fn from(error: spoor_indexer::Error) -> Self {
        match error {
            spoor_indexer::Error::Invalid(_) => Self::invalid(error),
            spoor_indexer::Error::NotFound(_) => Self::new(StatusCode::NOT_FOUND, error),
            spoor_indexer::Error::Unavailable(_) => Self::unavailable(error),
        }
    }
}

impl From<AlertsError> for ApiError {
    fn from(error: AlertsError) -> Self {
        let status = match error {
            AlertsError::Invalid(_) => StatusCode::BAD_REQUEST,
            AlertsError::NotFound(_) => StatusCode::NOT_FOUND,
            AlertsError::Forbidden(_) => StatusCode::FORBIDDEN,
            AlertsError::Exists(_) => StatusCode::CONFLICT,
            AlertsError::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
            AlertsError::Damaged(_) | AlertsError::RulesLost(_) => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self::new(status, error)
    }
}

impl From<ListsError> for ApiError {
    fn from(error: ListsError) -> Self {
        match error {
            ListsError::Doubtful(_) => Self::new(StatusCode::CONFLICT, error),
            ListsError::TooLarge(_) => Self::new(StatusCode::UNPROCESSABLE_ENTITY, error),
            other => SearchError::from(other).into(),
        }
    }
}

impl From<SearchError> for ApiError {
    fn from(error: SearchError) -> Self {
        if matches!(error, SearchError::Overloaded | SearchError::TooLarge(_) | SearchError::OverLimit(_)) {
            log_refusal(&error);
        }
        let status = match &error {
            SearchError::Parse(_) | SearchError::Invalid(_) => StatusCode::BAD_REQUEST,
            SearchError::NotFound(_) => StatusCode::NOT_FOUND,
            SearchError::CursorExpired | SearchError::LineGone(_) => StatusCode::GONE,
            SearchError::TooLarge(_) => StatusCode::UNPROCESSABLE_ENTITY,
            SearchError::OverLimit(cost) => {
                let body = json!({ "error": error.to_string(), "cost": cost });
                return Self { status: StatusCode::UNPROCESSABLE_ENTITY, body };
            }
            SearchError::Cancelled => StatusCode::CONFLICT,
            SearchError::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            SearchError::Unavailable(_) | SearchError::SnapshotCollected => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::new(status, error)
    }
}

/// An overloaded node refuses thousands a second, so most are only counted.
fn log_refusal(reason: &SearchError) {
    static LAST_LOGGED_AND_SINCE: Mutex<(Option<Instant>, u64)> = Mutex::new((None, 0));
    let (last_logged, since) = &mut *LAST_LOGGED_AND_SINCE.lock();
    *since += 1;
    if last_logged.is_none_or(|at| at.elapsed() >= REFUSAL_LOG_INTERVAL) {
        tracing::info!(%reason, since_last_logged = std::mem::take(since), "refused a search");
        *last_logged = Some(Instant::now());
    }
}
