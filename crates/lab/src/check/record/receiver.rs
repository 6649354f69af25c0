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

impl Data {
    fn has_text(&self) -> bool {
        !self.alerts.first().is_some_and(|it| it.file.is_empty() && it.raw.is_empty())
    }
}

impl Outage {
    /// Whether a sender may blame what its message holds.
    fn rejects(self) -> bool {
        !matches!(self, Outage::Refuses(StatusCode::TOO_MANY_REQUESTS | StatusCode::NOT_FOUND))
    }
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
        let data = serde_json::from_slice::<Notification>(&body).map(|it| it.data);
        if let Ok(data) = &data
            && outage.is_some_and(Outage::rejects)
            && data.has_text()
        {
            self.recorder.record(start, Event::Rejected { ids: data.ids.clone() });
        }
        let status = match outage {
            Some(Outage::Refuses(status)) => status,
            Some(Outage::HangsUp) => bail!("an outage"),
            Some(Outage::NeverAnswers) => std::future::pending().await,
            None => {
                let data = data?;
                let (has_text, Data { rule, ids, mut alerts }) = (data.has_text(), data);
                if self.scope.owns(&rule) {
                    alerts.iter_mut().for_each(|alert| self.scope.shorten(&mut alert.rule));
                    if has_text {
                        self.recorder.record(start, Event::Delivered { ids: ids.clone(), alerts });
                        self.acknowledged.lock().extend(ids);
                    } else {
                        self.recorder.record(start, Event::SentWithoutText { ids, alerts });
                    }
                }
                StatusCode::OK
            }
        };
        Ok(Response::builder().status(status).body(String::new())?)
    }
}
