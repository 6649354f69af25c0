//! A webhook destination that has outages.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::bail;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use super::scope::Scope;
use crate::check::history::{Alert, Event};
use crate::check::recorder::Recorder;

#[derive(Clone, Copy)]
pub enum Outage {
    Refuses(StatusCode),
    HangsUp,
    NeverAnswers,
}

pub struct Receiver {
    pub outage: Mutex<Option<Outage>>,
    pub acknowledged: Mutex<HashSet<String>>,
    recorder: Arc<Recorder>,
    scope: Scope,
}

#[derive(Deserialize)]
struct Notification {
    data: Data,
}

#[derive(Deserialize)]
struct Data {
    rule: String,
    ids: Vec<String>,
    alerts: Vec<Alert>,
}

impl Receiver {
    pub fn new(recorder: Arc<Recorder>, scope: Scope) -> Receiver {
        Receiver { outage: Mutex::default(), acknowledged: Mutex::default(), recorder, scope }
    }

    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            while connections.try_join_next().is_some() {}
            if let Ok((stream, _)) = listener.accept().await {
                let receiver = self.clone();
                let service = hyper::service::service_fn(move |request| receiver.clone().handle(request));
                let http = hyper::server::conn::http1::Builder::new();
                connections.spawn(http.serve_connection(TokioIo::new(stream), service));
            }
        }
    }

    /// An error closes the connection.
    async fn handle(self: Arc<Self>, request: Request<Incoming>) -> anyhow::Result<Response<String>> {
        let start = self.recorder.now();
        let body = request.into_body().collect().await?.to_bytes();
        let outage = *self.outage.lock();
        let status = match outage {
            Some(Outage::Refuses(status)) => status,
            Some(Outage::HangsUp) => bail!("an outage"),
            Some(Outage::NeverAnswers) => std::future::pending().await,
            None => {
                let Data { rule, ids, mut alerts } = serde_json::from_slice::<Notification>(&body)?.data;
                // Rejections make a sender try without the logs' text. That is no delivery, so the whole alerts must follow.
                let has_no_text = alerts.first().is_some_and(|it| it.file.is_empty() && it.raw.is_empty());
                if self.scope.owns(&rule) && !has_no_text {
                    alerts.iter_mut().for_each(|alert| self.scope.shorten(&mut alert.rule));
                    self.recorder.record(start, Event::Delivered { ids: ids.clone(), alerts });
                    self.acknowledged.lock().extend(ids);
                }
                StatusCode::OK
            }
        };
        Ok(Response::builder().status(status).body(String::new())?)
    }
}
