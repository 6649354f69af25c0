//! Real requests, to a server that the test starts on loopback.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::IntoResponse;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, Mac};
use parking_lot::Mutex;
use spoor_alerts::{Config, HttpSender, NewDestination, Outcome, Request, Sender};
use spoor_model::Timestamp;
use spoor_store::testing::Faults;
use tokio::sync::mpsc;

use crate::fixture::{Cluster, seconds, word_rule};

/// Answers as the path says, and reports each request.
async fn serve() -> (u16, mpsc::UnboundedReceiver<(String, HeaderMap, String)>) {
    let (report, requests) = mpsc::unbounded_channel();
    let handler = move |uri: Uri, headers: HeaderMap, body: String| async move {
        let _ = report.send((uri.path().to_owned(), headers, body));
        match uri.path() {
            "/moved" => (StatusCode::TEMPORARY_REDIRECT, [("location", "/elsewhere")]).into_response(),
            "/busy" => (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "7")]).into_response(),
            "/broken" => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
            "/slack" => (StatusCode::GONE, "channel_is_archived").into_response(),
            "/pager/SECRET" => {
                let errors = r#"{"message":"Event object is invalid","errors":["no key KEY1 at /pager/SECRET\u001b"]}"#;
                (StatusCode::BAD_REQUEST, errors).into_response()
            }
            path if path.starts_with("/echo") => (StatusCode::FORBIDDEN, uri.to_string()).into_response(),
            _ => StatusCode::NO_CONTENT.into_response(),
        }
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(axum::serve(listener, Router::new().fallback(handler)).into_future());
    (port, requests)
}

fn cluster() -> Cluster {
    let mut cluster = Cluster::new(1);
    (cluster.config, cluster.faults) = (Config::default(), Faults::default());
    cluster
}

fn is_signed_with(secret: &str, headers: &HeaderMap, body: &str) -> bool {
    let header = |name: &str| headers[name].to_str().unwrap();
    let key = BASE64_STANDARD.decode(secret.strip_prefix("whsec_").unwrap()).unwrap();
    let signed = format!("{}.{}.{body}", header("webhook-id"), header("webhook-timestamp"));
    let tag =
        Hmac::<sha2::Sha256>::new_from_slice(&key).unwrap().chain_update(signed).finalize().into_bytes();
    header("webhook-signature").split(' ').any(|it| it == format!("v1,{}", BASE64_STANDARD.encode(tag)))
}

#[tokio::test]
async fn a_webhook_is_signed_with_both_secrets_for_a_day_by_the_stores_clock() {
    let (mut cluster, store_time) = (cluster(), Arc::new(Mutex::new(Timestamp::default())));
    let told = store_time.clone();
    cluster.config.store_clock = Arc::new(move || Some(*told.lock()));
    let ((port, mut requests), node) = (serve().await, cluster.start("a").await);
    node.add_rules([word_rule("evil")]).await;
    let new = NewDestination {
        name: "hook".into(),
        url: Some(format!("http://localhost:{port}/in")),
        ..Default::default()
    };
    let old_secret = node.alerts.add_destination(new.clone()).await.unwrap().secret.unwrap();
    let new_secret = format!("whsec_{}", BASE64_STANDARD.encode([7; 24]));
    node.land("1.log", "evil").await;
    let (_, headers, body) = requests.recv().await.unwrap();
    assert!(is_signed_with(&old_secret, &headers, &body) && !is_signed_with(&new_secret, &headers, &body));
    assert_eq!(headers["content-type"], "application/json");

    node.alerts
        .add_destination(NewDestination { secret: Some(new_secret.clone()), replace: true, ..new })
        .await
        .unwrap();
    cluster.skip_ahead(2.0 * 86_400.0);
    node.land("2.log", "evil").await;
    let (_, headers, body) = requests.recv().await.unwrap();
    assert!(is_signed_with(&old_secret, &headers, &body) && is_signed_with(&new_secret, &headers, &body));

    *store_time.lock() = Timestamp::from_seconds(86_400);
    node.land("3.log", "evil").await;
    let (_, headers, body) = requests.recv().await.unwrap();
    assert!(!is_signed_with(&old_secret, &headers, &body) && is_signed_with(&new_secret, &headers, &body));
}

/// It runs itself again, since only the environment says where the certificates are.
#[tokio::test]
async fn plain_http_needs_no_certificates() {
    const NOWHERE: &str = "/dev/null/certificates";
    if !std::env::var("SSL_CERT_FILE").is_ok_and(|file| file == NOWHERE) {
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        again
            .arg("plain_http_needs_no_certificates")
            .env("SSL_CERT_FILE", NOWHERE)
            .env_remove("SSL_CERT_DIR");
        return assert!(again.status().unwrap().success());
    }
    let ((port, _requests), sender) = (serve().await, HttpSender::default());
    let post = |scheme| {
        sender.send(Request { url: format!("{scheme}://127.0.0.1:{port}/"), headers: vec![], body: vec![] })
    };
    assert!(matches!(post("https").await, Outcome::Failed { .. }));
    assert_eq!(post("http").await, Outcome::Accepted);
}

#[tokio::test]
async fn redirects_are_not_followed_and_retry_after_is_heard() {
    let ((port, mut requests), sender) = (serve().await, Arc::new(HttpSender::default()));
    let post = |path| {
        sender.send(Request {
            url: format!("http://127.0.0.1:{port}{path}"),
            headers: Vec::new(),
            body: Vec::new(),
        })
    };
    assert!(matches!(post("/moved").await, Outcome::Doubtful { reason, .. } if reason.contains("307")));
    assert!(
        matches!(post("/busy").await, Outcome::Doubtful { retry_after, .. } if retry_after == Some(Duration::from_secs(7)))
    );
    assert_eq!([requests.recv().await.unwrap().0, requests.recv().await.unwrap().0], ["/moved", "/busy"]);
}

#[tokio::test]
async fn a_refusal_keeps_its_reason_and_no_secret() {
    let ((port, _requests), sender) = (serve().await, HttpSender::default());
    for (path, expected) in [
        ("/slack", "410 Gone: channel_is_archived"),
        ("/pager/SECRET", "400 Bad Request: Event object is invalid; no key … at /…/…\u{fffd}"),
    ] {
        let (url, body) = (format!("http://127.0.0.1:{port}{path}"), br#"{"routing_key":"KEY1"}"#.to_vec());
        let (Outcome::Gone { reason } | Outcome::Rejected { reason }) =
            sender.send(Request { url, headers: Vec::new(), body }).await
        else {
            panic!("{path} was accepted");
        };
        assert_eq!(reason, format!("the destination answered {expected}"));
    }
}

#[tokio::test]
async fn a_password_is_hidden_in_the_form_in_which_it_was_sent() {
    let echo = async |headers: axum::http::HeaderMap| {
        let said = format!("got {}", headers["authorization"].to_str().unwrap());
        (axum::http::StatusCode::UNAUTHORIZED, serde_json::json!({ "error": said }).to_string())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://spoor:hunter%3F2@{}/", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(echo)).into_future());
    let outcome = HttpSender::default().send(Request { url, headers: Vec::new(), body: Vec::new() }).await;
    let Outcome::Doubtful { reason, .. } = outcome else { panic!("{outcome:?}") };
    assert_eq!(reason.trim_end_matches('='), "the destination answered 401 Unauthorized: got Basic …");
}

#[tokio::test]
async fn status_never_shows_a_secret() {
    let ((port, _requests), node) = (serve().await, cluster().start("a").await);
    node.add_rules([word_rule("evil")]).await;
    // The server speaks no TLS, so the second fails before there is any answer.
    for scheme in ["http", "https"] {
        let url = Some(format!("{scheme}://user:SECRET@127.0.0.1:{port}/echo/SECRET?token=SECRET"));
        node.alerts
            .add_destination(NewDestination { name: scheme.into(), url, ..Default::default() })
            .await
            .unwrap();
    }
    node.land("1.log", "evil").await;
    while node.alerts.destinations().await.unwrap().iter().any(|status| status.last_error.is_none()) {
        seconds(0.1).await;
    }
    let status = serde_json::to_string(&node.alerts.status().await.unwrap()).unwrap();
    assert!(status.contains("403") && !status.contains("SECRET") && !status.contains("whsec"), "{status}");
}

#[tokio::test]
async fn a_message_that_always_gets_a_plea_for_less_holds_up_no_other() {
    let (port, _requests) = serve().await;
    let post = async |path| {
        let url = format!("http://127.0.0.1:{port}{path}");
        HttpSender::default().send(Request { url, headers: Vec::new(), body: Vec::new() }).await
    };
    let refusals = [post("/busy").await, post("/slack").await];
    tokio::time::pause();
    for refusal in refusals {
        let cluster = Cluster::new(1);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil")]).await;
        node.add_destination("hook", spoor_alerts::DestinationKind::Webhook).await;
        cluster.receiver.answer(move |request| match request.body.to_string().contains("unwanted") {
            true => refusal.clone(),
            false => Outcome::Accepted,
        });
        node.land("1.log", "evil unwanted").await;
        seconds(2.0).await;
        node.land("2.log", "evil").await;
        seconds(60.0).await;
        assert_eq!(cluster.receiver.ids("hook").len(), 1);
    }
}

#[tokio::test]
async fn a_page_keeps_its_line_through_any_number_of_500s() {
    let (port, _requests) = serve().await;
    let url = format!("http://127.0.0.1:{port}/broken");
    let broken = HttpSender::default().send(Request { url, headers: Vec::new(), body: Vec::new() }).await;
    tokio::time::pause();
    for kind in [spoor_alerts::DestinationKind::Pagerduty, spoor_alerts::DestinationKind::Slack] {
        for failures in 4..9 {
            let cluster = Cluster::new(1);
            let node = cluster.start("a").await;
            node.add_rules([word_rule("evil")]).await;
            node.add_destination("soc", kind).await;
            let (broken, seen) = (broken.clone(), std::cell::Cell::new(0));
            cluster.receiver.answer(move |_| match seen.replace(seen.get() + 1) {
                nth if nth < failures => broken.clone(),
                _ => Outcome::Accepted,
            });
            node.land("1.log", "evil deed").await;
            node.drained("soc").await;
            let requests = cluster.receiver.requests("soc");
            assert!(
                requests.iter().all(|it| it.body.to_string().contains("evil deed")),
                "{kind:?} {failures}"
            );
        }
    }
}
