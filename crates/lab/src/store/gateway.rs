//! The front of a store process: counts each request, applies its fate and routes it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{anyhow, bail, ensure};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use jiff::fmt::rfc2822::DateTimePrinter;
use parking_lot::RwLock;
use s3s::Body;
use s3s::service::{S3Service, S3ServiceBuilder};
use tokio::time::Instant;

use super::admin::{COPIES_PATH, FAULTS_PATH, STATS_PATH};
use super::api::Api;
use super::bandwidth::Bandwidth;
use super::copies::copy_from_shards;
use super::counters::{Counters, SharedTally};
use super::disk::Disk;
use super::faults::{ConnectionFate, Failure, Fate, Faults, Refusal};
use super::meter::{self, Demand, Limits, Meter};
use super::pause_until;
use super::request::{self, Kind, Target, key_of};
use super::shards::{CALL_PATH, FORWARDED, Shards};

pub struct Gateway {
    shards: Arc<Shards>,
    s3: S3Service,
    faults: RwLock<Faults>,
    requests: AtomicU64,
    counters: Counters,
    meter: Meter,
    bandwidth: Option<Arc<Bandwidth>>,
    upstream: Option<(String, Client<HttpConnector, Full<Bytes>>)>,
}

impl Gateway {
    pub fn open(args: super::Args) -> anyhow::Result<Gateway> {
        let shards = Arc::new(Shards::new(
            args.shards,
            args.shard,
            Disk::open(&args.dir, args.clock_ahead, args.opaque_etags)?,
        ));
        for (bucket, directory) in &args.preload {
            shards.disk.preload(bucket, directory, |key| args.shard.is_none() || shards.owns(key))?;
        }
        Ok(Gateway {
            s3: S3ServiceBuilder::new(Api::new(shards.clone())).build(),
            shards,
            faults: RwLock::new(args.faults),
            requests: AtomicU64::new(0),
            counters: Counters::default(),
            meter: Meter::default(),
            bandwidth: args.bandwidth.map(|bytes| Arc::new(Bandwidth::new(bytes))),
            upstream: args.upstream.map(|url| (url, Client::builder(TokioExecutor::new()).build_http())),
        })
    }

    pub async fn share_rates(&self) {
        let mut ticks = tokio::time::interval(meter::REPORT_INTERVAL);
        loop {
            ticks.tick().await;
            let used = self.meter.take_report(Instant::now().into_std());
            let verdict = if used.is_empty() { Ok(Demand::new()) } else { self.shards.report(used).await };
            self.meter.set_exceeded(verdict.unwrap_or_default(), self.faults.read().split_after());
        }
    }

    pub fn connection_fate(&self) -> ConnectionFate {
        self.faults.read().connection_fate()
    }

    /// An error closes the connection. `is_first` says that the connection is new.
    pub async fn handle(
        self: Arc<Self>,
        request: Request<Incoming>,
        is_first: bool,
    ) -> anyhow::Result<Response<Body>> {
        let (mut head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        if head.uri.path().starts_with("/_") {
            let answer = self.administer(&head.method, head.uri.path(), body).await;
            return answer.map_or_else(refusal, |answer| Ok(Response::new(answer.into())));
        }
        let target = Target::of(&head);
        let body = if self.upstream.is_some() { Ok(body) } else { request::unsign(&mut head, body) };
        let request = match body {
            Ok(body) => Request::from_parts(head, body),
            Err(error) => return refusal(error),
        };
        if let Some(limits) = request.headers().get(FORWARDED) {
            ensure!(self.shards.owns(key_of(&target.name)), "the processes disagree about --shards");
            let limits = serde_json::from_slice(limits.as_bytes())?;
            let response = self.route(&target, limits, request).await?;
            Ok(match &self.bandwidth {
                Some(bandwidth) => share_bandwidth(response, bandwidth.clone()),
                None => response,
            })
        } else if target.kind.writes() {
            // As on S3, a write that has been sent may land after its client has given up.
            tokio::spawn(async move { self.serve_client(target, request, is_first).await }).await?
        } else {
            self.serve_client(target, request, is_first).await
        }
    }

    async fn administer(&self, method: &Method, path: &str, body: Bytes) -> anyhow::Result<Bytes> {
        match (method, path) {
            (&Method::POST, CALL_PATH) => self.shards.answer(postcard::from_bytes(&body)?).await,
            (&Method::GET, STATS_PATH) => Ok(serde_json::to_vec(&self.counters.stats())?.into()),
            (&Method::GET, FAULTS_PATH) => Ok(serde_json::to_vec(&*self.faults.read())?.into()),
            (&Method::PUT, FAULTS_PATH) => {
                *self.faults.write() = serde_json::from_slice(&body)?;
                Ok(Bytes::new())
            }
            (&Method::POST, COPIES_PATH) => {
                Ok(format!("{}\n", copy_from_shards(&self.shards, str::from_utf8(&body)?).await?).into())
            }
            _ => bail!("use GET {STATS_PATH}, GET or PUT {FAULTS_PATH}, or POST {COPIES_PATH}"),
        }
    }

    async fn serve_client(
        &self,
        target: Target,
        request: Request<Bytes>,
        is_first: bool,
    ) -> anyhow::Result<Response<Body>> {
        let arrived = Instant::now();
        let number = self.requests.fetch_add(1, Ordering::Relaxed);
        let fate = self.faults.read().fate(number, UNIX_EPOCH.elapsed()?, &target, request.body().len());
        let tally = self.counters.tally(&target);
        {
            let mut tally = tally.lock();
            tally.requests += 1;
            tally.connections += u64::from(is_first);
            tally.faults += u64::from(fate.failure.is_some());
            tally.bytes_in += request.body().len() as u64;
        }
        pause_until(arrived + fate.delay / 2).await;
        let response = match fate.failure {
            Some(Failure::Internal) => s3_error(StatusCode::INTERNAL_SERVER_ERROR, "InternalError"),
            Some(Failure::SlowDown) => s3_error(StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
            Some(Failure::Conflict) => s3_error(StatusCode::CONFLICT, "ConditionalRequestConflict"),
            Some(Failure::Refused(Refusal::Denied)) => s3_error(StatusCode::FORBIDDEN, "AccessDenied"),
            Some(Failure::Refused(Refusal::Archived)) => {
                s3_error(StatusCode::FORBIDDEN, "InvalidObjectState")
            }
            Some(Failure::Refused(Refusal::KeyDisabled)) => {
                s3_error(StatusCode::BAD_REQUEST, "KMS.DisabledException")
            }
            _ => self.route(&target, fate.limits, request).await.inspect(|response| {
                let mut tally = tally.lock();
                tally.throttled += u64::from(response.status() == StatusCode::SERVICE_UNAVAILABLE);
                if response.headers().contains_key("x-amz-storage-class") {
                    tally.cold_requests += 1;
                    tally.cold_bytes +=
                        content_length(response).filter(|_| target.kind == Kind::Get).unwrap_or(0);
                }
            }),
        };
        pause_until(arrived + fate.delay).await;
        tally.lock().late_micros += (arrived + fate.delay).elapsed().as_micros() as u64;
        match fate.failure {
            Some(Failure::InternalAfterEffect) => {
                s3_error(StatusCode::INTERNAL_SERVER_ERROR, "InternalError")
            }
            Some(Failure::ClosedAfterEffect) => bail!("the reply is lost"),
            _ => {
                let mut response = deliver(response?, &fate, tally);
                let date = DateTimePrinter::new().timestamp_to_rfc9110_string(&self.shards.disk.now())?;
                response.headers_mut().insert("date", date.try_into()?);
                Ok(response)
            }
        }
    }

    async fn route(
        &self,
        target: &Target,
        limits: Limits,
        mut request: Request<Bytes>,
    ) -> anyhow::Result<Response<Body>> {
        let key = key_of(&target.name);
        let has_copy = || !target.kind.writes() && self.shards.disk.meta(&target.name).is_some();
        if target.is_object && !self.shards.owns(key) && !has_copy() {
            return match self.shards.forward(key, limits, request).await {
                Ok(response) => Ok(response.map(Body::from)),
                Err(_) => s3_error(StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable"),
            };
        }
        if !self.meter.admits(Instant::now().into_std(), target, limits) {
            return s3_error(StatusCode::SERVICE_UNAVAILABLE, "SlowDown");
        }
        if let Some((url, client)) = &self.upstream {
            *request.uri_mut() = format!("{url}{}", request.uri()).try_into()?;
            return Ok(client.request(request.map(Full::new)).await?.map(Body::from));
        }
        self.s3.call(request.map(Body::from)).await.map_err(|error| anyhow!("{error:?}"))
    }
}

fn content_length(response: &Response<Body>) -> Option<u64> {
    response.headers().get("content-length")?.to_str().ok()?.parse().ok()
}

fn share_bandwidth(response: Response<Body>, bandwidth: Arc<Bandwidth>) -> Response<Body> {
    let Some(length) = content_length(&response) else { return response };
    let in_turn = move |chunk: Bytes| {
        let turn = bandwidth.reserve(Instant::now(), length, chunk.len());
        pause_until(turn).map(|()| Ok(Frame::data(chunk)))
    };
    response.map(|body| Body::http_body_unsync(StreamBody::new(body.and_then(in_turn).boxed())))
}

/// Counts the body as it leaves, at the fate's speed, and breaks it off if the fate says so.
fn deliver(response: Response<Body>, fate: &Fate, tally: SharedTally) -> Response<Body> {
    let Some(length) = content_length(&response) else {
        tally.lock().bytes_out += hyper::body::Body::size_hint(response.body()).lower();
        return response;
    };
    let cut_at = match fate.failure {
        Some(Failure::Truncated(share)) => (length as f64 * share) as u64,
        _ => length,
    };
    let (started, bytes_per_second, mut sent) = (Instant::now(), fate.bytes_per_second, 0);
    let chunks = |body: Body| {
        let delivered = body.and_then(move |mut chunk| {
            chunk.truncate((cut_at - sent) as usize);
            sent += chunk.len() as u64;
            tally.lock().bytes_out += chunk.len() as u64;
            let due =
                started + Duration::from_secs_f64(bytes_per_second.map_or(0.0, |speed| sent as f64 / speed));
            async move {
                pause_until(due - Duration::from_millis(1)).await;
                Ok(chunk)
            }
        });
        // A body that ends before its stated length makes the HTTP layer close the connection.
        delivered.try_take_while(|chunk| std::future::ready(Ok(!chunk.is_empty())))
    };
    response.map(|body| Body::http_body_unsync(StreamBody::new(chunks(body).map_ok(Frame::data).boxed())))
}

fn s3_error(status: StatusCode, code: &str) -> anyhow::Result<Response<Body>> {
    let xml = format!(r#"<?xml version="1.0" encoding="UTF-8"?><Error><Code>{code}</Code></Error>"#);
    Ok(Response::builder().status(status).header("content-type", "application/xml").body(xml.into())?)
}

fn refusal(error: anyhow::Error) -> anyhow::Result<Response<Body>> {
    Ok(Response::builder().status(StatusCode::BAD_REQUEST).body(format!("{error}\n").into())?)
}
