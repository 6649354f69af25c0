//! Uses a cluster as its producers, analysts and operators would, and records it. It judges nothing.

mod analysts;
mod api;
mod decay;
mod operators;
mod producers;
mod receiver;
mod retention;
mod scope;
mod settle;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use reqwest::Method;
use serde_json::json;
use spoor_store::Store;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use super::history::{Event, Seconds};
use super::recorder::Recorder;
use super::{Args, logs, pause};
use crate::harness;
use api::Api;
use producers::{Action, LogFile, Producers};
use receiver::Receiver;
use scope::Scope;

/// An empty source, whose settings are changed to see how long commits stall.
const PROBE_SOURCE: &str = "probe";
const SEGMENTS: &str = "spoor/segments";
const DESTINATION: &str = "checker";
/// Where every node would be asked, a larger cluster has this many asked.
const WITNESSES: usize = 8;
const STANDING_HUNTS_PER_SECOND: f64 = 6.0;
const TWINS_PER_SECOND: f64 = 4.0;
const ROUTERS_DAMAGED_PER_SECOND: f64 = 0.15;

pub struct Session {
    pub load_ended: CancellationToken,
    args: Args,
    api: Api,
    /// Those to ask: all, until some are found gone after the faults.
    nodes: Mutex<Vec<usize>>,
    recorder: Arc<Recorder>,
    logs: Store,
    index: Store,
    producers: Mutex<Producers>,
    saved_rules: Mutex<Vec<String>>,
    /// As in the last `Event::RetentionSet`.
    retention_bound_ms: Mutex<Range<i64>>,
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
        let scope =
            if args.beside { Scope::Prefix(format!("check{}-", args.seed)) } else { Scope::WholeCluster };
        let receiver = Arc::new(Receiver::new(recorder.clone(), scope.clone()));
        let session = Session {
            load_ended: CancellationToken::new(),
            args: args.clone(),
            nodes: Mutex::new((0..servers.len()).collect()),
            api: Api::new(servers, args.token.clone(), scope),
            recorder: recorder.clone(),
            logs: harness::bucket(store, "logs")?,
            index: harness::bucket(store, "index")?,
            producers: Mutex::new(Producers::new(args)),
            saved_rules: Mutex::default(),
            retention_bound_ms: Mutex::default(),
            _receiving: AbortOnDropHandle::new(tokio::spawn(receiver.clone().serve(listener))),
            receiver,
            calls: TaskTracker::new(),
        };
        if args.has_upgrade() {
            recorder.record(recorder.now(), Event::Reindexing);
        }
        for name in session.sources() {
            let mut source = json!({ "name": name, "url": format!("s3://logs/{name}") });
            // With copies, a file that we change or delete makes nobody else's answer partial.
            let is_changing = logs::CHANGING.iter().any(|changing| name.ends_with(changing));
            if name.ends_with(logs::KEPT) || (args.beside && is_changing) {
                source["settings"] = json!({ "read": { "copy": "always" } });
            }
            session.api.send(0, Method::POST, "sources", &source).await.context("adding a source")?;
        }
        let (rewritten, change) =
            (session.api.scope.full_name(logs::REWRITTEN), json!({ "overwrites": "replace" }));
        let changed = session.api.send(0, Method::PATCH, &format!("sources/{rewritten}"), &change).await;
        changed.context("changing a source")?;
        let destination =
            json!({ "name": session.api.scope.full_name(DESTINATION), "kind": "webhook", "url": webhook });
        session.api.send(0, Method::POST, "destinations", &destination).await?;
        session.save_rule(0, logs::COUNTING_RULE, logs::counting_rule()).await?;
        session.save_tag_rule(0, &mut SmallRng::seed_from_u64(args.seed)).await?;
        Ok(Arc::new(session))
    }

    fn sources(&self) -> impl Iterator<Item = String> {
        logs::SOURCES.into_iter().chain([PROBE_SOURCE]).map(|name| self.api.scope.full_name(name))
    }

    /// It lasts at least as long as what it is `meant_for`, and returns once every call has ended.
    pub async fn load(
        self: &Arc<Self>,
        meant_for: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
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
        let large =
            self.keep_calling(self.args.large_files_per_second, fork(seeds), |session, mut random| {
                let action = session.producers.lock().next_large(session.recorder.now(), &mut random);
                async move { session.produce(action, random).await }
            });
        let needles =
            self.keep_calling(self.args.needles_per_second, fork(seeds), |session, random| async move {
                session.follow_needle(random).await;
            });
        let stampedes = self.keep_calling(1.0 / 30.0, fork(seeds), |session, random| async move {
            session.stampede(random).await;
        });
        let damage_per_second = f64::from(self.args.damage_index) / self.args.seconds;
        let decay = self.keep_calling(damage_per_second, fork(seeds), |session, random| async move {
            let _ = session.damage_segment(random).await;
        });
        let twins = self.keep_calling(TWINS_PER_SECOND, fork(seeds), |session, mut random| async move {
            session.ask_twins(session.any_node(&mut random), random).await;
        });
        let routers_damaged = if self.args.beside { 0.0 } else { ROUTERS_DAMAGED_PER_SECOND };
        let router_decay = self.keep_calling(routers_damaged, fork(seeds), |session, random| async move {
            let _ = session.damage_router(random).await;
        });
        let expiring = self.shorten_retention(fork(seeds));
        let jobs = self.keep_calling(self.args.jobs_per_second, fork(seeds), |session, random| async move {
            session.ask_detached(random).await;
        });
        let ending = async {
            let (_, outcome) = tokio::join!(pause(self.args.seconds, &self.load_ended), meant_for);
            let latest = self.recorder.now() + self.args.overtime;
            while !self.recorder.has_met_enough() && self.recorder.now() < latest {
                pause(1.0, &self.load_ended).await;
            }
            self.load_ended.cancel();
            outcome
        };
        let searching = async { tokio::join!(asking, repeating, needles, twins, jobs, stampedes) };
        let (.., ended, expired, operated) =
            tokio::join!(landing, large, searching, decay, router_decay, ending, expiring, operating);
        self.calls.close();
        self.calls.wait().await;
        operated.and(expired).and(ended)
    }

    /// Open loop: a call that hangs on a paused node holds up no other.
    async fn keep_calling<Call: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        per_second: f64,
        mut random: SmallRng,
        mut call: impl FnMut(Arc<Session>, SmallRng) -> Call,
    ) {
        while per_second > 0.0 && pause(random.random_range(0.0..2.0) / per_second, &self.load_ended).await {
            self.calls.spawn(call(self.clone(), fork(&mut random)));
        }
    }

    fn any_node(&self, random: &mut SmallRng) -> usize {
        *self.nodes.lock().choose(random).expect("it is never emptied")
    }

    async fn produce(&self, action: Action, mut random: SmallRng) {
        let start = self.recorder.now();
        let (Action::Upload(file) | Action::Delete(file)) = &action;
        let LogFile { source, name, content } = file.clone();
        let key = format!("{}/{name}", self.api.scope.full_name(source));
        let path = key.as_str().into();
        let Action::Upload(file) = action else {
            until_done(|| self.logs.delete(&path)).await;
            return self.recorder.record(start, Event::Deleted { file: name });
        };
        let written = tokio::task::block_in_place(|| content.bytes(&name));
        let bytes = bytes::Bytes::from(written.expect("it is written to memory"));
        // The same bytes then get another ETag.
        let in_parts = !content.damaged && random.random_ratio(1, 3);
        if in_parts {
            until_done(|| self.put_in_parts(&path, bytes.clone())).await;
        } else {
            until_done(|| self.logs.put(&path, bytes.clone().into())).await;
        }
        if content.damaged || [logs::VANISHING, logs::KEPT, logs::GROWING].contains(&source) {
            // An upload in parts is dated when it began, and Spoor allows it a day.
            let allowed_ms = if in_parts { 86_400_000 } else { 0 };
            let dated =
                until_done(|| self.logs.head(&path)).await.last_modified.timestamp_millis() + allowed_ms;
            self.recorder
                .record(start, Event::DamageLanded { source: source.into(), at: logs::timestamp(dated) });
        }
        self.recorder
            .record(start, Event::Uploaded { source: source.into(), file: name.clone(), content, in_parts });
        self.producers.lock().resting.insert(name, file);

        // As on S3, a notification may be lost or repeated.
        let object = json!({ "bucket": { "name": "logs" }, "object": { "key": key, "size": bytes.len() } });
        let event = json!({ "eventSource": "aws:s3", "eventName": "ObjectCreated:Put", "s3": object });
        let message = json!({ "Records": [event] });
        let notifications = (0..random.random_range(0..3))
            .map(|_| self.api.send(self.any_node(&mut random), Method::POST, "notifications", &message));
        let notifications = futures::future::join_all(notifications);
        let chase = async {
            if !content.damaged && !content.wide && random.random_ratio(1, 4) {
                self.chase(content, random).await;
            }
        };
        let _ = tokio::join!(notifications, chase);
    }

    async fn put_in_parts(&self, path: &spoor_store::Path, bytes: bytes::Bytes) -> object_store::Result<()> {
        let mut upload = self.logs.put_multipart(path).await?;
        upload.put_part(bytes.into()).await?;
        upload.complete().await.map(drop)
    }
}

fn fork(random: &mut SmallRng) -> SmallRng {
    SmallRng::seed_from_u64(random.random())
}

async fn until_done<T, Attempt: Future<Output = object_store::Result<T>>>(
    attempt: impl Fn() -> Attempt,
) -> T {
    loop {
        match attempt().await {
            Ok(done) => return done,
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

/// From 1 March 2026, an hour a minute, so that date prefixes roll over during a run.
pub fn event_time_ms(now: Seconds) -> i64 {
    1_772_323_200_000 + (now * 60.0) as i64 * 1_000
}
