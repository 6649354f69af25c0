//! A webhook, and the time from each file's landing to the arrival of its alerts.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::Json;
use futures::future::try_join_all;
use jiff::Timestamp;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Run;
use super::balancer::Balancer;
use super::folders::{CANARY, Landed, STORM, source_name};
use crate::report::{Report, percentile};

/// After the last file has landed, alerts that take longer than this count as missing.
const PATIENCE: Duration = Duration::from_secs(90);

/// When each alert first arrived, by ID.
#[derive(Default)]
struct Inbox {
    storm: HashMap<String, Instant>,
    others: HashMap<String, Instant>,
}

pub struct Receiver {
    destination: String,
    since: Timestamp,
    inbox: Arc<Mutex<Inbox>>,
    _server: AbortOnDropHandle<std::io::Result<()>>,
}

#[derive(Serialize)]
pub struct Alerts {
    /// Canaries included.
    files: usize,
    files_per_second: f64,
    mb_per_second: f64,
    /// For each alert but the storm's: when its file landed, and how much later it arrived.
    seconds: Vec<(f64, f64)>,
    /// By key: when it landed, in Unix time, and how much later each of its alerts arrived.
    by_file: BTreeMap<String, (f64, Vec<f64>)>,
    /// Recorded and not delivered, or certain to match and not recorded.
    missing: usize,
    storm_seconds: Option<f64>,
}

impl Receiver {
    pub async fn start(address: &str, nodes: &Balancer, run: u64) -> anyhow::Result<Receiver> {
        let listener = tokio::net::TcpListener::bind(address).await?;
        let host = address.rsplit_once(':').context("use HOST:PORT")?.0;
        let url = format!("http://{host}:{}/", listener.local_addr()?.port());
        let inbox = Arc::new(Mutex::new(Inbox::default()));
        let shared = inbox.clone();
        let receive = async move |Json(message): Json<Value>| shared.lock().take(&message["data"]);
        let routes = axum::Router::new().route("/", axum::routing::post(receive));
        let server = AbortOnDropHandle::new(tokio::spawn(axum::serve(listener, routes).into_future()));

        let destination = format!("load-{run}");
        let request = &json!({ "name": destination, "url": url });
        nodes.call(|node| async move { node.post("destinations", request).await }).await?;
        // Leaves room for a leader whose clock is behind.
        let since = Timestamp::now() - Duration::from_secs(60);
        Ok(Receiver { destination, since, inbox, _server: server })
    }

    /// Waits for the alerts of all these files, and then removes the destination.
    pub async fn settle(
        self,
        run: &Run,
        landed: &Landed,
        bytes: u64,
        storm_lines: usize,
    ) -> anyhow::Result<Alerts> {
        let landing_seconds =
            landed.values().max().map_or(run.length, |last| *last - run.started).as_secs_f64();
        let deadline = Instant::now() + PATIENCE;
        run.nodes.call(|node| async move { node.get("status?wait=true").await }).await?;
        let recorded = self.recorded(run, landed).await?;
        let canaries = landed.keys().filter(|(source, _)| *source == source_name(CANARY)).count();
        let unrecorded = canaries.abs_diff(recorded.iter().filter(|(_, rule, ..)| rule == CANARY).count());
        let undelivered = || {
            let inbox = self.inbox.lock();
            let others = recorded.iter().filter(|(id, ..)| !inbox.others.contains_key(id)).count();
            others + storm_lines.saturating_sub(inbox.storm.len())
        };
        while undelivered() > 0 && Instant::now() < deadline {
            sleep(Duration::from_millis(200)).await;
        }
        let removal = &format!("destinations/{}", self.destination);
        run.nodes.call(|node| async move { node.delete(removal).await }).await?;

        let (missing, inbox) = (unrecorded + undelivered(), self.inbox.lock());
        let (mut seconds, mut by_file) = (Vec::new(), BTreeMap::new());
        for (id, _, key, landed) in &recorded {
            let Some(delay) = inbox.others.get(id).map(|at| (*at - *landed).as_secs_f64()) else { continue };
            seconds.push(((*landed - run.started).as_secs_f64(), delay));
            let unix_time = (Timestamp::now() - landed.elapsed()).as_duration().as_secs_f64();
            by_file.entry(key.clone()).or_insert((unix_time, Vec::new())).1.push(delay);
        }
        let storm_landed = landed.iter().find(|((source, _), _)| *source == source_name(STORM));
        let storm = inbox.storm.values().max().zip(storm_landed);
        Ok(Alerts {
            files: landed.len(),
            files_per_second: (landed.len() - canaries) as f64 / landing_seconds,
            mb_per_second: bytes as f64 / 1e6 / landing_seconds,
            seconds,
            by_file,
            missing,
            storm_seconds: storm.map(|(last, (_, landed))| (*last - *landed).as_secs_f64()),
        })
    }

    /// The ID, the rule, the key and the landing time of each alert of these files, but for the storm.
    async fn recorded(
        &self,
        run: &Run,
        landed: &Landed,
    ) -> anyhow::Result<Vec<(String, String, String, Instant)>> {
        let mut sources = BTreeSet::from_iter(landed.keys().map(|(source, _)| source));
        // One list is far quicker than one for each of thousands of sources, unless it holds a storm.
        let filters = match sources.remove(&source_name(STORM)) {
            true => sources.iter().map(|source| format!("&source={source}")).collect(),
            false => vec![String::new()],
        };
        let list = async |filter| {
            let call = &format!("alerts?since={}{filter}", self.since);
            run.nodes.call(|node| async move { node.get(call).await }).await
        };
        let ours = |alert: Value| {
            let text = |name: &str| alert[name].as_str().map(String::from);
            Some((text("id")?, text("rule")?, text("file")?, *landed.get(&(text("source")?, text("file")?))?))
        };
        Ok(try_join_all(filters.into_iter().map(list))
            .await?
            .into_iter()
            .flatten()
            .filter_map(ours)
            .collect())
    }
}

impl Inbox {
    fn take(&mut self, data: &Value) {
        let arrivals = if data["rule"] == STORM { &mut self.storm } else { &mut self.others };
        for id in data["ids"].as_array().into_iter().flatten().filter_map(Value::as_str) {
            arrivals.entry(id.into()).or_insert_with(Instant::now);
        }
    }
}

impl Alerts {
    pub fn report(&self, report: &mut Report, apart: &[Range<f64>]) {
        let delays: Vec<f64> = self.seconds.iter().map(|(_, delay)| *delay).collect();
        let mut figures = vec![
            ("files", self.files as f64),
            ("files_per_second", self.files_per_second),
            ("mb_per_second", self.mb_per_second),
            ("alerts", delays.len() as f64),
            ("missing", self.missing as f64),
            ("p50_seconds", percentile(delays.clone(), 0.5)),
            ("p99_seconds", percentile(delays.clone(), 0.99)),
            ("max_seconds", delays.into_iter().fold(0.0, f64::max)),
        ];
        figures.extend(self.storm_seconds.map(|seconds| ("whole_storm_seconds", seconds)));
        report.section("landing_to_webhook", &figures);
        for span in apart {
            let within = self.seconds.iter().filter(|(landed, _)| span.contains(landed));
            let delays = Vec::from_iter(within.map(|(_, delay)| *delay));
            let figures = [
                ("alerts", delays.len() as f64),
                ("p50_seconds", percentile(delays.clone(), 0.5)),
                ("p99_seconds", percentile(delays, 0.99)),
            ];
            report.row("landed_within", &format!("seconds_{}_to_{}", span.start, span.end), &figures);
        }
    }

    pub fn check(&self) -> anyhow::Result<()> {
        ensure!(self.missing == 0, "{} alerts are missing or doubled", self.missing);
        Ok(())
    }
}
