//! What stands between one node and the store, and can hold, refuse or falsely answer its requests.

use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http_body_util::Full;
use hyper::StatusCode;
use hyper::header::ETAG;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::store::{Kind, Target};

/// Each takes two descriptors of the process that all drills share.
const IDLE_CONNECTIONS_MAX: usize = 16;

#[derive(Clone, Copy)]
pub struct Trouble {
    pub name: &'static str,
    pub strikes: fn(&Target) -> bool,
    pub effect: Effect,
}

#[derive(Clone, Copy)]
pub enum Effect {
    /// Until the trouble ends. A write then lands, even if its sender has given up.
    Hang,
    /// In the store's place.
    Reply(StatusCode, &'static str),
    /// Just what the store answers to a write, though nothing is stored.
    FalseReceipt,
}

/// Which duties the node's requests show it to have.
#[derive(Clone, Copy, Default)]
pub struct Duties {
    pub listings_of_logs: usize,
    /// Counting stores its windows as blobs.
    pub last_blob: Option<Instant>,
}

struct Shared {
    store: String,
    client: Client<HttpConnector, Full<Bytes>>,
    trouble: watch::Sender<Option<Trouble>>,
    duties: Mutex<Duties>,
}

pub struct Gateway {
    pub endpoint: String,
    shared: Arc<Shared>,
    _serving: AbortOnDropHandle<std::io::Result<()>>,
}

impl Gateway {
    pub async fn start(store: String) -> anyhow::Result<Gateway> {
        let client = Client::builder(hyper_util::rt::TokioExecutor::new())
            .pool_max_idle_per_host(IDLE_CONNECTIONS_MAX)
            .build_http();
        let shared =
            Arc::new(Shared { store, client, trouble: Default::default(), duties: Mutex::default() });
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let endpoint = format!("http://{}", listener.local_addr()?);
        let router = axum::Router::new().fallback(handle).with_state(shared.clone());
        let serving = tokio::spawn(axum::serve(listener, router).into_future());
        Ok(Gateway { endpoint, shared, _serving: AbortOnDropHandle::new(serving) })
    }

    pub fn set(&self, trouble: Option<Trouble>) {
        self.shared.trouble.send_replace(trouble);
    }

    /// Since the last call.
    pub fn take_duties(&self) -> Duties {
        std::mem::take(&mut self.shared.duties.lock())
    }
}

async fn handle(State(shared): State<Arc<Shared>>, request: Request) -> Response {
    shared.answer(request).await.unwrap_or_else(|_| StatusCode::BAD_GATEWAY.into_response())
}

impl Shared {
    async fn answer(self: Arc<Self>, request: Request) -> anyhow::Result<Response> {
        let (mut parts, body) = request.into_parts();
        let (target, body) = (Target::of(&parts), axum::body::to_bytes(body, usize::MAX).await?);
        self.note_duty(&target);
        let mut troubles = self.trouble.subscribe();
        let effect = troubles.borrow_and_update().filter(|it| (it.strikes)(&target)).map(|it| it.effect);
        match effect {
            Some(Effect::Reply(status, text)) => return Ok((status, text).into_response()),
            Some(Effect::FalseReceipt) => return Ok([(ETAG, "\"0\"")].into_response()),
            Some(Effect::Hang) | None => {}
        }
        parts.uri = format!("{}{}", self.store, parts.uri).parse()?;
        let forward = async move {
            if effect.is_some() {
                troubles.changed().await?;
            }
            Ok(self.client.request(Request::from_parts(parts, Full::new(body))).await?.map(Body::new))
        };
        if target.kind.writes() { tokio::spawn(forward).await? } else { forward.await }
    }

    fn note_duty(&self, target: &Target) {
        let mut duties = self.duties.lock();
        match target.kind {
            Kind::List if target.bucket() == super::LOGS => duties.listings_of_logs += 1,
            Kind::Put if target.name.contains("/blobs/") => duties.last_blob = Some(Instant::now()),
            _ => {}
        }
    }
}
