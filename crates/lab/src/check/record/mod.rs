//! Uses a cluster as its producers, analysts and operators would, and records it. It judges nothing.

mod analysts;
mod api;
mod operators;
mod producers;
mod receiver;
mod settle;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use reqwest::Method;
use serde_json::json;
use spoor_store::Store;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use super::history::{Event, Recorder};
use super::{Args, logs, pause};
use crate::harness;
use api::Api;
use producers::{Action, LogFile, Producers};
use receiver::Receiver;

/// An empty source, whose settings are changed to see how long commits stall.
const PROBE_SOURCE: &str = "probe";
const STANDING_HUNTS_PER_SECOND: f64 = 6.0;

pub struct Session {
    pub load_ended: CancellationToken,
    args: Args,
    api: Api,
    recorder: Arc<Recorder>,
    logs: Store,
    index: Store,
    producers: Mutex<Producers>,
    receiver: Arc<Receiver>,
    _receiving: AbortOnDropHandle<()>,
    calls: TaskTracker,
}

impl Session {
    /// Adds the sources, the destination and the first rules.
    pub async fn prepare(
        args: &Args,
        servers: Vec<String>,
        store: &str,
        recorder: &Arc<Recorder>,
    ) -> anyhow::Result<Arc<Session>> {
        let listener = tokio::net::TcpListener::bind(args.webhook_listen).await?;
        let webhook = args.webhook_url.clone().unwrap_or(format!("http://{}/", listener.local_addr()?));
        let receiver = Arc::new(Receiver::new(recorder.clone()));
        let session = Session {
            load_ended: CancellationToken::new(),
            args: args.clone(),
            api: Api::new(servers, args.token.clone()),
            recorder: recorder.clone(),
            logs: harness::bucket(store, "logs")?,
            index: harness::bucket(store, "index")?,
            producers: Mutex::default(),
            _receiving: AbortOnDropHandle::new(tokio::spawn(receiver.clone().serve(listener))),
            receiver,
            calls: TaskTracker::new(),
        };
        for name in logs::SOURCES.into_iter().chain([PROBE_SOURCE]) {
            let source = json!({ "name": name, "url": format!("s3://logs/{name}") });
            session.api.send(0, Method::POST, "sources", &source).await.context("adding a source")?;
        }
        let destination = json!({ "name": "checker", "kind": "webhook", "url": webhook });
        session.api.send(0, Method::POST, "destinations", &destination).await?;
        session.save_rule(0, logs::counting_rule()).await?;
        session.save_tag_rule(0, &mut SmallRng::seed_from_u64(args.seed)).await?;
        Ok(Arc::new(session))
    }

    /// Returns once every call has ended.
    pub async fn load(self: &Arc<Self>) -> anyhow::Result<()> {
        let seeds = &mut SmallRng::seed_from_u64(self.args.seed);
        let landing = self.keep_calling(self.args.files_per_second, fork(seeds), |session, mut random| {
            let action = session.producers.lock().next(session.recorder.now(), &mut random);
            async move { session.produce(action, random).await }
        });
        let asking =
            self.keep_calling(self.args.queries_per_second, fork(seeds), |session, mut random| async move {
                session.ask(session.any_node(&mut random), session.draw_question(&mut random), random).await;
            });
        let operating = self.operate(fork(seeds));
        let repeating =
            self.keep_calling(STANDING_HUNTS_PER_SECOND, fork(seeds), |session, mut random| async move {
                session
                    .ask(session.any_node(&mut random), analysts::standing_hunt(&mut random), random)
                    .await;
            });
        let ending = async {
            pause(self.args.seconds, &self.load_ended).await;
            self.load_ended.cancel();
        };
        let (.., operated) = tokio::join!(landing, asking, repeating, ending, operating);
        self.calls.close();
        self.calls.wait().await;
        operated
    }

    /// Open loop: a call that hangs on a paused node holds up no other.
    async fn keep_calling<Call: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        per_second: f64,
        mut random: SmallRng,
        mut call: impl FnMut(Arc<Session>, SmallRng) -> Call,
    ) {
        while pause(random.random_range(0.0..2.0) / per_second, &self.load_ended).await {
            self.calls.spawn(call(self.clone(), fork(&mut random)));
        }
    }

    fn any_node(&self, random: &mut SmallRng) -> usize {
        random.random_range(0..self.api.nodes())
    }

    async fn produce(&self, action: Action, mut random: SmallRng) {
        let start = self.recorder.now();
        let (Action::Upload(file) | Action::Delete(file)) = &action;
        let LogFile { source, name, content } = file.clone();
        let key = format!("{source}/{name}");
        let path = key.as_str().into();
        let Action::Upload(file) = action else {
            until_done(|| self.logs.delete(&path)).await;
            return self.recorder.record(start, Event::Deleted { file: name });
        };
        let bytes = bytes::Bytes::from(content.bytes(&name).expect("it is written to memory"));
        until_done(|| self.logs.put(&path, bytes.clone().into())).await;
        self.recorder.record(start, Event::Uploaded { source: source.into(), file: name.clone(), content });
        self.producers.lock().resting.insert(name, file);

        // As on S3, a notification may be lost or repeated.
        let object = json!({ "bucket": { "name": "logs" }, "object": { "key": key, "size": bytes.len() } });
        let event = json!({ "eventSource": "aws:s3", "eventName": "ObjectCreated:Put", "s3": object });
        let message = json!({ "Records": [event] });
        let notifications = (0..random.random_range(0..3))
            .map(|_| self.api.send(self.any_node(&mut random), Method::POST, "notifications", &message));
        let notifications = futures::future::join_all(notifications);
        let chase = async {
            if !content.damaged && random.random_ratio(1, 4) {
                self.chase(content, random).await;
            }
        };
        let _ = tokio::join!(notifications, chase);
    }
}

fn fork(random: &mut SmallRng) -> SmallRng {
    SmallRng::seed_from_u64(random.random())
}

async fn until_done<T, Attempt: Future<Output = object_store::Result<T>>>(attempt: impl Fn() -> Attempt) {
    while attempt().await.is_err() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
