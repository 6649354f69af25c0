//! The web page, served from inside the binary.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;

macro_rules! files {
    ($($name:literal),* $(,)?) => { [$((concat!("/page/", $name), include_str!(concat!("../page/src/", $name)))),*] };
}

pub(crate) fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let parts = files![
        "alert-feed.js",
        "alerts.js",
        "api.js",
        "app.js",
        "chart.js",
        "destinations.js",
        "dom.js",
        "export.js",
        "faults.js",
        "format.js",
        "health.js",
        "highlight.js",
        "histogram.js",
        "icon.svg",
        "line.js",
        "list-guess.js",
        "lists.js",
        "query-box.js",
        "query-text.js",
        "readings.js",
        "recent-alerts.js",
        "results.js",
        "route.js",
        "rule-drafts.js",
        "rule-editor.js",
        "rule-saving.js",
        "rules.js",
        "saved-searches.js",
        "scope.js",
        "search.js",
        "sign-in.js",
        "status.js",
        "style.css",
        "tasks.js",
        "timeline.js",
        "triage.js",
        "values.js"
    ];
    let files = parts.into_iter().chain([("/", include_str!("../page/src/index.html"))]);
    files.fold(Router::new(), |router, (path, text)| {
        let content_type = match path.rsplit('.').next() {
            Some("js") => "text/javascript; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/html; charset=utf-8",
        };
        router.route(path, get(async move || ([(CONTENT_TYPE, content_type)], text)))
    })
}
