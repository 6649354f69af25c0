//! A webhook destination that has outages.

use std::sync::Arc;

use anyhow::{bail, ensure};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

#[derive(Clone, Copy)]
pub enum Outage {
    Refuses(StatusCode),
    HangsUp,
    NeverAnswers,
}

pub struct Receiver {
    pub url: String,
    outage: Arc<Mutex<Option<Outage>>>,
    _serving: AbortOnDropHandle<()>,
}

#[derive(Deserialize)]
struct Message<Data> {
    data: Data,
}

impl Receiver {
    /// `take` is given the `data` of each message before that is acknowledged.
    pub fn start<Data: DeserializeOwned + 'static>(
        listener: TcpListener,
        take: impl Fn(Data) + Clone + Send + 'static,
    ) -> std::io::Result<Receiver> {
        let (url, outage) = (format!("http://{}/", listener.local_addr()?), Arc::new(Mutex::new(None)));
        let shared = outage.clone();
        let service =
            hyper::service::service_fn(move |request| handle(request, shared.clone(), take.clone()));
        let serving = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                while connections.try_join_next().is_some() {}
                if let Ok((stream, _)) = listener.accept().await {
                    let http = hyper::server::conn::http1::Builder::new();
                    connections.spawn(http.serve_connection(TokioIo::new(stream), service.clone()));
                }
            }
        });
        Ok(Receiver { url, outage, _serving: AbortOnDropHandle::new(serving) })
    }

    pub fn set_outage(&self, outage: Option<Outage>) {
        *self.outage.lock() = outage;
    }

    pub fn set_down(&self, is_down: bool) {
        self.set_outage(is_down.then_some(Outage::Refuses(StatusCode::SERVICE_UNAVAILABLE)));
    }
}

/// An error closes the connection.
async fn handle<Data: DeserializeOwned>(
    request: Request<Incoming>,
    outage: Arc<Mutex<Option<Outage>>>,
    take: impl Fn(Data),
) -> anyhow::Result<Response<String>> {
    ensure!(request.headers().get("content-type").is_some_and(|named| named == "application/json"));
    let body = request.into_body().collect().await?.to_bytes();
    let outage = *outage.lock();
    let status = match outage {
        Some(Outage::Refuses(status)) => status,
        Some(Outage::HangsUp) => bail!("an outage"),
        Some(Outage::NeverAnswers) => std::future::pending().await,
        None => {
            take(serde_json::from_slice::<Message<Data>>(&body)?.data);
            StatusCode::OK
        }
    };
    Ok(Response::builder().status(status).body(String::new())?)
}
