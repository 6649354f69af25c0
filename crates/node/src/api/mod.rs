//! The HTTP API. `openapi.json` describes it.

mod alerts;
mod backtest;
mod backups;
mod body;
mod change;
mod cold_storage;
mod destinations;
mod drafts;
mod exceptions;
mod files;
mod first_seen;
mod groups;
mod jobs;
mod list_end;
mod list_hunts;
mod lists;
mod mcp;
mod metrics;
mod queries;
mod rule_syncs;
mod rules;
mod saved_searches;
mod scheduled;
mod search;
mod sessions;
mod source_sets;
mod sources;
mod status;
mod sweep;
mod tokens;
mod triage;
mod values;
mod whole;

use std::sync::Arc;

use axum::Router;
use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{RawPathParams, Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{from_fn, from_fn_with_state, map_request, map_response};
use axum::response::Response;
use axum::routing::{delete, get, post};

pub use self::alerts::WARNING;
pub use self::list_end::END_MARK;
pub use self::mcp::serve_mcp_on_stdio;
use crate::access::guard;
use crate::error::ApiError;
use crate::state::Node;
use crate::{names, page};

type Shared = State<Arc<Node>>;
type Reply<T = Response> = Result<T, ApiError>;

pub(crate) fn router(node: Arc<Node>) -> Router {
    let reads = from_fn_with_state(node.tokens.clone(), guard::reads);
    let confirmed = || from_fn_with_state(node.tokens.clone(), guard::confirmed);
    let reading = Router::new()
        .route("/search", post(search::search))
        .route("/search.json", post(search::whole))
        .route("/explain", post(search::explain))
        .route("/outline", post(drafts::outline))
        .route("/sweep", post(sweep::sweep))
        .route("/sweep.json", post(sweep::whole))
        .route("/sweep-lists", post(sweep::read_list))
        .route("/context", post(search::context))
        .route("/queries", get(queries::list))
        .route("/jobs", get(jobs::list))
        .route("/jobs/{id}", get(jobs::show))
        .route("/jobs/{id}/result", get(jobs::result))
        .route("/saved-searches", get(saved_searches::list))
        .route("/status", get(status::status).route_layer(confirmed()))
        .route("/files", get(files::list))
        .route("/sources", get(sources::list))
        .route("/preview", post(sources::preview))
        .route("/rules", get(rules::list))
        .route("/rules/{id}", get(rules::show))
        .route("/lists", get(lists::list))
        .route("/lists/{name}/entries", get(lists::entries))
        .route("/rule-plans", post(drafts::plan_rules))
        .route("/rule-tests", post(rules::test))
        .route("/rule-costs", post(scheduled::explain))
        .route("/rule-noise", get(triage::noise))
        .route("/backtests", post(backtest::backtest))
        .route("/alerts", get(alerts::list))
        .route("/alerts/{id}", get(alerts::show))
        .route("/alert-retention", get(alerts::retention))
        .route("/cold-storage", get(cold_storage::show))
        .route("/destinations", get(destinations::list))
        .route("/tokens", get(tokens::list))
        .route("/groups", get(groups::list))
        .route("/sessions", get(sessions::list))
        .route("/whoami", get(tokens::whoami).route_layer(confirmed()))
        .route_layer(from_fn_with_state(node.clone(), body::charge_answer));
    let changing = Router::new()
        .route("/queries/{id}", delete(queries::cancel))
        .route("/jobs", post(jobs::add))
        .route("/jobs/{id}", delete(jobs::remove))
        .route("/saved-searches", post(saved_searches::add))
        .route("/saved-searches/{name}", delete(saved_searches::remove))
        .route("/sources", post(sources::add))
        .route("/source-sets", post(source_sets::add))
        .route("/sources/{name}", delete(sources::remove).patch(sources::update))
        .route("/sources/{name}/reindex", post(sources::reindex))
        .route("/sources/{name}/dismissals", post(sources::dismiss))
        .route("/rules", post(rules::add))
        .route("/rule-syncs", post(rule_syncs::sync))
        .route("/rules/{id}", delete(rules::remove))
        .route("/lists/{name}", delete(lists::remove).put(lists::add))
        .route("/lists/{name}/removals", post(lists::remove_entry))
        .route("/triage", post(triage::change))
        .route("/alerts/{id}/exception", post(exceptions::add))
        .route("/alert-retention", post(alerts::set_retention))
        .route("/destinations", post(destinations::add))
        .route("/destinations/{name}", delete(destinations::remove))
        .route("/destinations/{name}/replay", post(destinations::replay))
        .route("/cold-storage", post(cold_storage::set))
        .route("/backups", post(backups::create))
        .route("/take-over", post(backups::take_over))
        .route("/groups", post(groups::add))
        .route("/groups/{name}", delete(groups::remove))
        .route("/session", delete(sessions::end_own))
        .route("/sessions/{person}", delete(sessions::revoke))
        .route("/tokens", post(tokens::create))
        .route("/tokens/{name}", delete(tokens::revoke))
        .route_layer(from_fn_with_state(node.clone(), change::note_refusal));
    let api = (reading.route_layer(reads.clone()))
        .merge(changing.route_layer(from_fn_with_state(node.tokens.clone(), guard::changes)))
        .route(
            "/notifications",
            post(sources::notify).route_layer(reads.clone()).layer(map_response(sources::ask_for_password)),
        )
        .route("/sign-on", get(sessions::offer).post(sessions::begin))
        .route("/sign-on/finish", post(sessions::finish))
        .route(
            "/openapi.json",
            get(async || ([(header::CONTENT_TYPE, "application/json")], include_str!("openapi.json"))),
        );
    Router::new()
        .nest("/api/v1", api.route_layer(map_request(refuse_unreadable_names)))
        .route("/mcp", post(mcp::serve).route_layer(reads.clone()))
        .route("/metrics", get(metrics::metrics).route_layer(confirmed()).route_layer(reads))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(status::ready))
        .merge(page::router())
        .fallback(async || ApiError::new(StatusCode::NOT_FOUND, "no such path; see /api/v1/openapi.json"))
        .method_not_allowed_fallback(async || {
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "this path takes another method")
        })
        .layer(from_fn(list_end::mark))
        .layer(map_response(keep_inert))
        .with_state(node)
}

/// The framework's own refusal is not JSON.
async fn refuse_unreadable_names(
    names: Result<RawPathParams, RawPathParamsRejection>,
    request: Request,
) -> Result<Request, ApiError> {
    names.map(|_| request).map_err(|refusal| ApiError::invalid(refusal.body_text()))
}

/// Responses hold log text, which no browser may run, guess a type for, frame or cache.
async fn keep_inert(mut response: Response) -> Response {
    let policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, policy),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

fn check_name(kind: &str, name: &str) -> Result<(), ApiError> {
    names::check(name).map_err(|rule| ApiError::invalid(format!("a {kind}'s name {rule}")))
}
