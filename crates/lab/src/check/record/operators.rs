//! The clients that watch the cluster and change its settings.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::TryStreamExt;
use futures::future::join_all;
use hyper::{Method, StatusCode};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde_json::json;

use super::receiver::Outage;
use super::{PROBE_SOURCE, SEGMENTS, Session, fork};
use crate::check::history::{Event, FileRow};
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
        let filters = self.api.scope.alert_filters();
        let alerts = join_all(filters.iter().map(|filter| self.follow_alerts(filter, fork(&mut seeds))));
        let commits = self.keep_calling(4.0, fork(&mut seeds), |session, mut random| async move {
            let (start, call) = (session.recorder.now(), format!("sources/{PROBE_SOURCE}"));
            let change = json!({ "field_map": { "probe": format!("f{}", random.random::<u64>()) } });
            if session.api.send(session.any_node(&mut random), Method::PATCH, &call, &change).await.is_ok() {
                session.recorder.record(start, Event::Committed);
            }
        });
        let reindexing = self.keep_calling(0.2, fork(&mut seeds), |session, mut random| async move {
            let source = logs::SOURCES[random.random_range(0..logs::SOURCES.len())].to_string();
            let (start, call) = (session.recorder.now(), format!("sources/{source}/reindex"));
            session.recorder.record(start, Event::Reindexing);
            let sent = session.api.send(session.any_node(&mut random), Method::POST, &call, &json!({})).await;
            session.recorder.record(start, Event::OrderedReindexing { source, acknowledged: sent.is_ok() });
        });
        let outages = self.suffer_outages(fork(&mut seeds));
        let rules = self.add_rules(seeds);
        // Listing a large index, probing every node and changing settings all the time would disturb the other work.
        let intrusive = async {
            if self.api.scope.is_whole_cluster() {
                let readiness = join_all((0..self.api.nodes()).map(|node| self.watch_readiness(node)));
                tokio::join!(commits, reindexing, readiness, self.watch_collection());
            }
        };
        tokio::join!(rules, status, files, alerts, outages, intrusive).0
    }

    pub(super) async fn read_status(&self, node: usize) -> anyhow::Result<()> {
        let start = self.recorder.now();
        let status = self.api.status(node).await?;
        self.recorder.record(start, Event::Status { node, status });
        Ok(())
    }

    pub(super) async fn read_files(
        &self,
        node: usize,
        keep: impl Fn(&FileRow) -> bool,
    ) -> anyhow::Result<()> {
        let start = self.recorder.now();
        let mut rows = self.api.files(node).await?;
        rows.retain(keep);
        self.recorder.record(start, Event::Files { node, rows });
        Ok(())
    }

    async fn follow_alerts(self: &Arc<Self>, filter: &str, random: SmallRng) {
        let place = Arc::new(Mutex::new(filter.to_string()));
        let read = |session: Arc<Session>, mut random| {
            let (place, filter) = (place.clone(), filter.to_string());
            async move {
                let (start, node) = (session.recorder.now(), session.any_node(&mut random));
                let parameters = place.lock().clone();
                let Ok(alerts) = session.api.alerts(node, &parameters).await else { return };
                if let Some(cursor) = alerts.last().and_then(|alert| alert.cursor.as_ref()) {
                    *place.lock() = format!("cursor={cursor}&{filter}");
                }
                session.recorder.record(start, Event::Alerts { node, alerts });
            }
        };
        self.keep_calling(1.0 / self.api.scope.alert_filters().len() as f64, random, read).await
    }

    pub(super) async fn save_rule(&self, node: usize, id: &str, rest: String) -> anyhow::Result<()> {
        let scope = &self.api.scope;
        let sources = scope.sources().map_or(String::new(), |names| format!("sources: {names:?}\n"));
        let text = format!("id: {}\n{sources}{rest}", scope.full_name(id));
        let saved =
            self.api.send(node, Method::POST, "rules", &json!({ "files": [{ "text": text }] })).await?;
        ensure!(saved.len() == 1 && saved[0]["status"] != "refused", "a rule was not saved: {saved:?}");
        self.saved_rules.lock().push(scope.full_name(id));
        Ok(())
    }

    pub(super) async fn save_tag_rule(&self, tag: u32, random: &mut SmallRng) -> anyhow::Result<()> {
        let start = self.recorder.now();
        let attempt = || {
            let node = self.any_node(random);
            async move { Ok(self.save_rule(node, &logs::tag_name(tag), logs::tag_rule(tag)).await.ok()) }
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

    async fn watch_readiness(&self, node: usize) {
        while pause(0.5, &self.load_ended).await {
            let start = self.recorder.now();
            if self.api.is_ready(node).await != Some(true) {
                self.recorder.record(start, Event::NotReady { node });
            }
        }
    }

    /// A run in which nothing was deleted says nothing about deletion.
    async fn watch_collection(&self) {
        let mut known = HashSet::new();
        while pause(2.0, &self.load_ended).await {
            let start = self.recorder.now();
            let listing = self.index.list(Some(&SEGMENTS.into())).map_ok(|object| object.location);
            if let Ok(present) = listing.try_collect::<HashSet<_>>().await {
                self.recorder.record(start, Event::Collected { objects: known.difference(&present).count() });
                known = present;
            }
        }
    }
}
