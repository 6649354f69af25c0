//! What a drill's script works with: a cluster under load, and the demands that it can make of it.

use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::{Value, json};

use super::catch_up::catch_up;
use super::clients::{Clients, any_of, keep_trying};
use super::gateway::Trouble;
use super::history::{Entry, Event, Promise};
use super::load::Load;
use super::receiver::Receiver;
use super::site::EVERY_NODE;
use super::{BUCKET_SOURCES, LOGS, PATIENCE, lines};

pub struct Stage {
    pub clients: Clients,
    pub load: Load,
    pub receiver: Receiver,
}

/// An error that is already in the history, as a broken promise.
#[derive(Debug, thiserror::Error)]
#[error("a promise was broken")]
pub struct Recorded;

pub fn all_but(troubled: &[usize]) -> Vec<usize> {
    EVERY_NODE.into_iter().filter(|node| !troubled.contains(node)).collect()
}

impl Stage {
    pub async fn prepare(&self) -> anyhow::Result<()> {
        let clients = &self.clients;
        clients.site.start(&EVERY_NODE).await?;
        self.await_members().await?;
        let destination = json!({ "name": "drill", "kind": "webhook", "url": self.receiver.url });
        clients.create("destinations", destination).await?;
        clients.save_rules(lines::RULES).await?;
        for source in BUCKET_SOURCES {
            clients.add_source(source, &format!("s3://{LOGS}/{source}/")).await?;
        }
        Ok(())
    }

    /// Records how `wait` went.
    pub async fn expect<T>(
        &self,
        promise: Promise,
        what: &str,
        wait: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let history = &self.clients.history;
        let (start, outcome) = (history.now(), wait.await);
        let event = match &outcome {
            Ok(_) => Event::Reached(what.into()),
            Err(error) => Event::Broke(promise, format!("{what}: {error:#}")),
        };
        history.record(start, event);
        outcome.map_err(|_| Recorded.into())
    }

    /// Lets new lines land in every source, and demands that `sound` nodes index, count and deliver them.
    pub async fn demand_progress(&self, sound: &[usize]) -> anyhow::Result<()> {
        self.load.await_round().await;
        self.expect(Promise::SoundNodesGoOn, "progress", catch_up(&self.clients, sound, PATIENCE)).await
    }

    /// Runs a fault to its end, and then demands that every node is back and has caught up.
    pub async fn fault(
        &self,
        name: &str,
        fault: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let start = self.clients.history.now();
        let outcome = async {
            fault.await?;
            let recovery = async {
                tokio::try_join!(self.await_members(), catch_up(&self.clients, &EVERY_NODE, PATIENCE))
            };
            self.expect(Promise::Recovers, &format!("recovery from {name}"), recovery).await.map(drop)
        };
        let outcome = outcome.await;
        self.clients.history.record(start, Event::Fault(name.into()));
        outcome
    }

    /// The trouble lasts as long as `meanwhile` does.
    pub async fn trouble(
        &self,
        nodes: &[usize],
        trouble: Trouble,
        meanwhile: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let set = |trouble| nodes.iter().for_each(|&node| self.clients.site.gateways[node].set(trouble));
        let fault = async {
            set(Some(trouble));
            let outcome = meanwhile.await;
            set(None);
            outcome
        };
        self.fault(&format!("{} on nodes {nodes:?}", trouble.name), fault).await
    }

    pub async fn crash(&self, nodes: &[usize]) -> anyhow::Result<()> {
        let restart = async {
            self.clients.site.kill(nodes)?;
            self.clients.site.start(nodes).await
        };
        self.fault(&format!("a crash of nodes {nodes:?}"), restart).await
    }

    async fn await_members(&self) -> anyhow::Result<()> {
        let all_listed = async || {
            let members = self.clients.site.members(any_of(&EVERY_NODE)).await?;
            ensure!(members.len() == EVERY_NODE.len(), "the members are only {members:?}");
            Ok(())
        };
        keep_trying(PATIENCE, all_listed).await
    }

    /// Demands that the others stop listing `node` as a member.
    pub async fn demand_exclusion(&self, node: usize) -> anyhow::Result<()> {
        let is_excluded = async || {
            let members = self.clients.site.members(any_of(&all_but(&[node]))).await?;
            ensure!(members.iter().all(|&(member, _)| member != node), "the members are {members:?}");
            Ok(())
        };
        self.expect(Promise::SoundNodesGoOn, "exclusion", keep_trying(PATIENCE, is_excluded)).await
    }

    pub async fn leader(&self) -> anyhow::Result<usize> {
        let named = async || {
            let members = self.clients.site.members(any_of(&EVERY_NODE)).await?;
            Ok(members.into_iter().find(|&(_, leads)| leads).context("no node leads")?.0)
        };
        keep_trying(PATIENCE, named).await
    }

    /// With the load ended, has the cluster catch up and records all that it holds.
    pub async fn finish(&self) -> anyhow::Result<()> {
        let clients = &self.clients;
        let caught_up =
            || self.expect(Promise::Recovers, "the end", catch_up(clients, &EVERY_NODE, PATIENCE));
        caught_up().await?;
        // Counting takes matches in order, so these alerts come after any false one.
        self.load.land_round(clients).await?;
        caught_up().await?;
        let alerts = keep_trying(PATIENCE, async || clients.alerts(any_of(&EVERY_NODE), None).await).await?;
        let tokens = keep_trying(PATIENCE, async || clients.any()?.get("tokens").await).await?;
        let tokens = tokens.iter().filter_map(|token| token["name"].as_str()).map(String::from).collect();
        let audited_marks =
            self.expect(Promise::Audited, "a search of the audit log", self.await_audit_log()).await?;
        clients.history.note(Event::Ended { alerts, audited_marks, tokens });
        clients.site.kill(&EVERY_NODE)
    }

    /// Gives the log's marks once it has all that were acknowledged, or else those that it has at the last.
    async fn await_audit_log(&self) -> anyhow::Result<Vec<String>> {
        let mut latest = None;
        let has_all = async || {
            let audited = latest.insert(self.audited_marks().await?);
            let is_lacking = |entry: &Entry| matches!(&entry.event, Event::Acknowledged { mark, .. } if !audited.contains(mark));
            ensure!(!self.clients.history.entries().iter().any(is_lacking), "records are lacking");
            Ok(())
        };
        let waited = keep_trying(PATIENCE, has_all).await;
        latest.ok_or_else(|| waited.expect_err("a success leaves marks"))
    }

    async fn audited_marks(&self) -> anyhow::Result<Vec<String>> {
        self.clients.await_indexing().await?;
        let request = json!({ "query": "action=search OR action=token.create", "sources": ["_audit"] });
        let answer = self.clients.any()?.search_with(&request).await?;
        answer.complete_lines()?;
        let mark = |raw: &str| {
            let details = serde_json::from_str::<Value>(raw).ok()?["details"].take();
            Some(details["name"].as_str().or(details["query"].as_str())?.rsplit(' ').next()?.to_owned())
        };
        Ok(answer.lines.iter().filter_map(|line| mark(&line.raw)).collect())
    }
}

pub async fn wait(seconds: u64) -> anyhow::Result<()> {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
    Ok(())
}
