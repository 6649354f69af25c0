//! The clients that watch the cluster and change its settings.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::TryStreamExt;
use hyper::{Method, StatusCode};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde_json::json;

use super::receiver::Outage;
use super::{PROBE_SOURCE, Session, fork};
use crate::check::history::{Alert, Event, FileRow};
use crate::check::{logs, pause};
use crate::harness::wait_for;

impl Session {
    /// Calls that fail are not recorded: under faults a node may refuse, as long as it does not lie.
    pub(super) async fn operate(self: &Arc<Self>, mut seeds: SmallRng) -> anyhow::Result<()> {
        let status = self.keep_calling(8.0, fork(&mut seeds), |session, mut random| async move {
            let _ = session.read_status(session.any_node(&mut random)).await;
        });
        let seen = Arc::new(Mutex::new(HashSet::new()));
        let files = self.keep_calling(1.0, fork(&mut seeds), |session, mut random| {
            let seen = seen.clone();
            async move {
                let is_new = |row: &FileRow| seen.lock().insert(row.clone());
                let _ = session.read_files(session.any_node(&mut random), is_new).await;
            }
        });
        let cursor = Arc::new(Mutex::new(None));
        let alerts = self.keep_calling(1.0, fork(&mut seeds), |session, mut random| {
            let cursor = cursor.clone();
            async move {
                let after = cursor.lock().clone();
                if let Ok(Some(last)) = session.read_alerts(session.any_node(&mut random), after).await {
                    *cursor.lock() = Some(last);
                }
            }
        });
        let commits = self.keep_calling(4.0, fork(&mut seeds), |session, mut random| async move {
            let (start, call) = (session.recorder.now(), format!("sources/{PROBE_SOURCE}"));
            let change = json!({ "field_map": { "probe": format!("f{}", random.random::<u64>()) } });
            if session.api.send(session.any_node(&mut random), Method::PATCH, &call, &change).await.is_ok() {
                session.recorder.record(start, Event::Committed);
            }
        });
        let outages = self.suffer_outages(fork(&mut seeds));
        let rules = self.add_rules(seeds);
        tokio::join!(rules, status, files, alerts, commits, outages, self.watch_collection()).0
    }

    pub(super) async fn read_status(&self, node: usize) -> anyhow::Result<()> {
        let start = self.recorder.now();
        let status = self.api.one(node, "status").await?;
        self.recorder.record(start, Event::Status { node, status });
        Ok(())
    }

    pub(super) async fn read_files(
        &self,
        node: usize,
        keep: impl Fn(&FileRow) -> bool,
    ) -> anyhow::Result<()> {
        let start = self.recorder.now();
        let mut rows = self.list_files(node).await?;
        rows.retain(keep);
        self.recorder.record(start, Event::Files { node, rows });
        Ok(())
    }

    /// Leaves out the audit log's files, which are the product's own.
    pub(super) async fn list_files(&self, node: usize) -> anyhow::Result<Vec<FileRow>> {
        let rows = self.api.list::<serde_json::Value>(node, "files").await?.into_iter();
        let ours = rows.filter(|row| row["source"] != "_audit");
        Ok(ours.map(serde_json::from_value).collect::<Result<_, _>>()?)
    }

    /// Gives the last one's cursor.
    pub(super) async fn read_alerts(
        &self,
        node: usize,
        after: Option<String>,
    ) -> anyhow::Result<Option<String>> {
        let start = self.recorder.now();
        let call = after.map_or("alerts".into(), |cursor| format!("alerts?cursor={cursor}"));
        let alerts: Vec<Alert> = self.api.list(node, &call).await?;
        let last = alerts.last().and_then(|alert| alert.cursor.clone());
        self.recorder.record(start, Event::Alerts { node, alerts });
        Ok(last)
    }

    pub(super) async fn save_rule(&self, node: usize, text: String) -> anyhow::Result<()> {
        let saved =
            self.api.send(node, Method::POST, "rules", &json!({ "files": [{ "text": text }] })).await?;
        ensure!(saved.len() == 1 && saved[0]["status"] != "refused", "a rule was not saved: {saved:?}");
        Ok(())
    }

    pub(super) async fn save_tag_rule(&self, tag: u32, random: &mut SmallRng) -> anyhow::Result<()> {
        let start = self.recorder.now();
        let attempt = || {
            let node = self.any_node(random);
            async move { Ok(self.save_rule(node, logs::tag_rule(tag)).await.ok()) }
        };
        wait_for("a rule to be saved", Duration::from_secs_f64(self.args.seconds + 180.0), attempt).await?;
        self.recorder.record(start, Event::RuleSaved { tag });
        Ok(())
    }

    async fn add_rules(&self, mut random: SmallRng) -> anyhow::Result<()> {
        for tag in 1..logs::TAGS {
            if pause(self.args.seconds / f64::from(logs::TAGS), &self.load_ended).await {
                self.save_tag_rule(tag, &mut random).await?;
            }
        }
        Ok(())
    }

    async fn suffer_outages(&self, mut random: SmallRng) {
        let refusals =
            [StatusCode::INTERNAL_SERVER_ERROR, StatusCode::TOO_MANY_REQUESTS, StatusCode::NOT_FOUND];
        let outages: Vec<_> = refusals
            .map(Outage::Refuses)
            .into_iter()
            .chain([Outage::HangsUp, Outage::NeverAnswers])
            .collect();
        let period = (self.args.seconds / 3.0).min(120.0);
        while pause(period * random.random_range(0.7..1.3), &self.load_ended).await {
            let start = self.recorder.now();
            *self.receiver.outage.lock() = Some(outages[random.random_range(0..outages.len())]);
            pause(period * random.random_range(0.1..0.3), &self.load_ended).await;
            *self.receiver.outage.lock() = None;
            self.recorder.record(start, Event::ReceiverDown);
        }
    }

    /// A run in which nothing was deleted says nothing about deletion.
    async fn watch_collection(&self) {
        let mut known = HashSet::new();
        while pause(2.0, &self.load_ended).await {
            let start = self.recorder.now();
            let listing = self.index.list(Some(&"spoor/segments".into())).map_ok(|object| object.location);
            if let Ok(present) = listing.try_collect::<HashSet<_>>().await {
                self.recorder.record(start, Event::Collected { objects: known.difference(&present).count() });
                known = present;
            }
        }
    }
}
