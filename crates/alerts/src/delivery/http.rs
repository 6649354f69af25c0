//! The way out to destinations.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Client, Response, StatusCode, redirect};

use super::refusal::reason;
use super::request::Request;
use crate::destination::guard::{check_address, check_url};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_BYTES_MAX: usize = 16 << 10;
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Accepted,
    /// The reason is shown to users, so it holds nothing of the request.
    Failed {
        reason: String,
        retry_after: Option<Duration>,
    },
    /// The receiver answered as if it were down or, with a wait, overloaded. Some do that to one message alone.
    Doubtful {
        reason: String,
        retry_after: Option<Duration>,
    },
    /// The receiver wants no more, which some say of one message alone.
    Gone {
        reason: String,
    },
    /// It gave no answer in time, and may still be working on the message.
    Unanswered {
        reason: String,
    },
    /// It failed over the message, whose fault that may be or not.
    Broken {
        reason: String,
    },
    /// A failure that may be due to what this message holds.
    Rejected {
        reason: String,
    },
}

/// Lets a simulation stand in for the network.
pub trait Sender: Send + Sync {
    fn send(&self, request: Request) -> BoxFuture<'_, Outcome>;
}

#[derive(Default)]
pub struct HttpSender {
    /// Built on first use: loading the root certificates would slow every node's start.
    with_tls: Mutex<Option<Client>>,
    /// It needs no certificates, which a machine may lack.
    plain: Mutex<Option<Client>>,
}

impl Sender for HttpSender {
    fn send(&self, request: Request) -> BoxFuture<'_, Outcome> {
        Box::pin(async move {
            match self.post(&request).await {
                Ok(outcome) => outcome,
                Err(reason) => Outcome::Failed { reason, retry_after: None },
            }
        })
    }
}

impl HttpSender {
    async fn post(&self, request: &Request) -> Result<Outcome, String> {
        let Request { url, headers, body } = request;
        let url = check_url(url)?;
        let has_tls = url.scheme() == "https";
        let kept = if has_tls { &self.with_tls } else { &self.plain };
        let client = match &mut *kept.lock() {
            Some(client) => client.clone(),
            none => none.insert(client(has_tls).map_err(describe)?).clone(),
        };
        let post = client.post(url).header(CONTENT_TYPE, "application/json").body(body.clone());
        let post = headers.iter().fold(post, |post, (name, value)| post.header(*name, value));
        let post = post.build().map_err(describe)?;
        // The client moves a URL's password into a header.
        let authorization = post.headers().get(AUTHORIZATION).cloned();
        let mut response = match client.execute(post).await {
            Ok(response) => response,
            Err(error) if error.is_connect() => {
                // Not all the certificates may have been readable when it was built.
                kept.lock().take();
                return Err(describe(error));
            }
            // Some firewalls go silent, or cut the connection, at what they dislike.
            Err(error) if error.is_timeout() => return Ok(Outcome::Unanswered { reason: describe(error) }),
            Err(error) => return Ok(Outcome::Rejected { reason: describe(error) }),
        };
        // A connection is reused only once its body has been read, but only a refusal's is worth waiting for.
        let patience =
            if response.status().is_success() { Duration::from_millis(200) } else { REFUSAL_TIMEOUT };
        let mut answer = Vec::new();
        let read = async {
            while answer.len() < ANSWER_BYTES_MAX
                && let Ok(Some(chunk)) = response.chunk().await
            {
                answer.extend(chunk);
            }
        };
        let _ = tokio::time::timeout(patience, read).await;
        if response.status().is_success() {
            return Ok(Outcome::Accepted);
        }
        let authorization = authorization.as_ref().and_then(|it| it.to_str().ok()).unwrap_or_default();
        Ok(refusal(&response, reason(&answer, request, authorization)))
    }
}

/// A redirect or a proxy would reach an address that was never checked.
fn client(has_tls: bool) -> reqwest::Result<Client> {
    let builder = if has_tls { Client::builder() } else { Client::builder().tls_certs_only([]) };
    builder
        .redirect(redirect::Policy::none())
        .no_proxy()
        .dns_resolver(Arc::new(GuardedResolver))
        .connect_timeout(CONNECT_TIMEOUT)
        .timeout(REQUEST_TIMEOUT)
        .user_agent(concat!("spoor/", env!("CARGO_PKG_VERSION")))
        .build()
}

/// The connection goes to the very addresses that were checked, so a name cannot change in between.
struct GuardedResolver;

impl Resolve for GuardedResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let addresses: Vec<SocketAddr> = tokio::net::lookup_host((name.as_str(), 0)).await?.collect();
            addresses.iter().try_for_each(|address| check_address(address.ip()))?;
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

fn describe(error: reqwest::Error) -> String {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}

fn refusal(response: &Response, reason: Option<String>) -> Outcome {
    let status = response.status();
    let advice =
        if status.is_redirection() { "; redirects are not followed, so give the final URL" } else { "" };
    let asked = response.headers().get(RETRY_AFTER).and_then(|value| wait_asked(value.to_str().ok()?));
    let retry_after = asked.or(wait_implied(status));
    let reason = reason.map(|reason| format!(": {reason}")).unwrap_or_default();
    let reason = format!("the destination answered {status}{reason}{advice}");
    match status.as_u16() {
        410 if asked.is_none() => Outcome::Gone { reason },
        300..=399 | 401 | 404 | 405 | 407 | 408 | 429 | 502..=504 => {
            Outcome::Doubtful { reason, retry_after }
        }
        _ if asked.is_some() => Outcome::Doubtful { reason, retry_after },
        500..=599 => Outcome::Broken { reason },
        _ => Outcome::Rejected { reason },
    }
}

/// These answers speak of the receiver and not of one message, so the other rules wait too. How long a limit takes
/// is learnt.
fn wait_implied(status: StatusCode) -> Option<Duration> {
    match status {
        StatusCode::TOO_MANY_REQUESTS => Some(Duration::ZERO),
        StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT => Some(Duration::from_secs(1)),
        _ => None,
    }
}

/// `Retry-After` is a number of seconds, or a date.
fn wait_asked(value: &str) -> Option<Duration> {
    let until_date = || {
        let date = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(value).ok()?;
        date.duration_since(jiff::Timestamp::now()).try_into().ok()
    };
    value
        .trim()
        .parse()
        .ok()
        .map(Duration::from_secs)
        .or_else(until_date)
        .map(|wait| wait.min(LONGEST_RETRY_AFTER))
}

#[test]
fn a_receiver_that_is_overloaded_is_left_alone() {
    let wait = |status: u16, headers: &[(&str, &str)]| {
        let response = axum::http::Response::builder().status(status);
        let response =
            headers.iter().fold(response, |response, (name, value)| response.header(*name, *value));
        match refusal(&response.body("").unwrap().into(), None) {
            Outcome::Failed { retry_after, .. } | Outcome::Doubtful { retry_after, .. } => {
                retry_after.map(|wait| wait.as_secs())
            }
            Outcome::Gone { .. } | Outcome::Broken { .. } | Outcome::Rejected { .. } => None,
            Outcome::Accepted | Outcome::Unanswered { .. } => panic!(),
        }
    };
    assert_eq!([429, 502, 400, 500].map(|status| wait(status, &[])), [Some(0), Some(1), None, None]);
    assert_eq!([429, 410].map(|status| wait(status, &[("retry-after", "2")])), [Some(2); 2]);
}

#[test]
fn any_answer_may_be_due_to_one_message() {
    for status in [302, 400, 401, 403, 404, 405, 408, 410, 429, 500, 502, 503, 504] {
        let response = axum::http::Response::builder().status(status).body("").unwrap();
        let outcome = refusal(&response.into(), None);
        assert!(!matches!(outcome, Outcome::Failed { .. }), "{status}");
        assert_eq!(matches!(outcome, Outcome::Gone { .. }), status == 410, "{status}");
        assert_eq!(
            matches!(outcome, Outcome::Broken { .. } | Outcome::Rejected { .. }),
            [400, 403, 500].contains(&status),
            "{status}"
        );
    }
}
