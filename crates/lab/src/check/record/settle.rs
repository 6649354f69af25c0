//! After the faults: lets the cluster catch up by itself, then reads everything from several nodes.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::ensure;
use futures::future::{join_all, try_join_all};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::{DESTINATION, Session, WITNESSES, fork};
use crate::check::history::{Event, Question, Shape};
use crate::check::logs::{COUNTING_RULE, EXPIRING, SOURCES, Term};

impl Session {
    /// Running out of patience is no error here: the judge will say what is missing.
    pub async fn settle(&self) {
        let start = self.recorder.now();
        let catching_up = async {
            while self.ensure_caught_up().await.is_err() {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
        };
        let _ = tokio::time::timeout(Duration::from_secs_f64(self.args.patience), catching_up).await;
        let nodes = self.nodes.lock().clone();
        let gone = (0..self.api.nodes()).filter(|node| !nodes.contains(node)).collect();
        self.recorder.record(start, Event::Gone { nodes: gone });
        self.recorder.record(start, Event::Settled);

        let witnesses: Vec<_> =
            nodes.sample(&mut SmallRng::seed_from_u64(self.args.seed), WITNESSES).collect();
        join_all(nodes.iter().map(|&node| self.final_call(node, self.read_status(node)))).await;
        join_all(witnesses.iter().enumerate().map(|(nth, &&node)| {
            self.final_call(
                node,
                self.read_everything(node, SOURCES.into_iter().skip(nth).step_by(witnesses.len())),
            )
        }))
        .await;
        if !self.api.scope.is_whole_cluster() {
            self.final_call(nodes[0], self.leave(nodes[0])).await;
        }
    }

    async fn final_call(&self, node: usize, call: impl Future<Output = anyhow::Result<()>>) {
        if let Err(error) = call.await {
            let error = format!("{error:#}");
            self.recorder.record(self.recorder.now(), Event::FinalCallFailed { node, error });
        }
    }

    async fn ensure_caught_up(&self) -> anyhow::Result<()> {
        let reached = join_all((0..self.api.nodes()).map(|node| self.api.is_ready(node))).await;
        let nodes: Vec<_> = (0..reached.len()).filter(|&node| reached[node].is_some()).collect();
        ensure!(!nodes.is_empty());
        self.nodes.lock().clone_from(&nodes);
        ensure!(nodes.len() + self.args.destroyed >= reached.len());

        let rows = self.api.files(nodes[0]).await?;
        let listed: HashSet<_> =
            rows.iter().map(|row| (&row.file, row.state.as_str(), row.records)).collect();
        let (bound_ms, mut unlisted) = (self.retention_bound_ms.lock().clone(), Vec::new());
        for (name, file) in &self.producers.lock().resting {
            let (state, records) = file.content.listed_as();
            if !listed.contains(&(name, state, records)) {
                ensure!(file.source == EXPIRING && file.content.start_ms < bound_ms.end);
                unlisted.push(name.clone());
            }
        }
        let expired = Question {
            source: Some(EXPIRING.into()),
            range_ms: Some((0, bound_ms.start)),
            limit: Some(1),
            ..Question::new(Shape::Lines, Term::Everything)
        };
        let page = self.api.page(nodes[0], &expired, None, &self.recorder).await;
        ensure!(page.summary.is_some() && page.lines.is_empty());
        for status in try_join_all(nodes.iter().map(|&node| self.api.status(node))).await? {
            ensure!(status.current && status.files_pending + status.files_to_reindex == 0);
            ensure!(!self.api.scope.is_whole_cluster() || status.nodes.len() == nodes.len());
        }
        if self.args.damage_index > 0 {
            // Damage is mended only once a query has met it.
            let everything = Question::new(Shape::Lines, Term::Everything);
            let page = self.api.page(nodes[0], &everything, None, &self.recorder).await;
            ensure!(page.summary.is_some_and(|summary| summary.uncovered.is_empty()));
        }
        let alerts = self.api.every_alert(nodes[0]).await?;
        let alerted: HashSet<_> = alerts.iter().map(|alert| &alert.file).collect();
        ensure!(unlisted.iter().all(|name| alerted.contains(name)));
        let counted = alerts.iter().filter(|alert| alert.rule == COUNTING_RULE).count();
        ensure!(counted >= self.producers.lock().full_groups);
        let acknowledged = self.receiver.acknowledged.lock();
        ensure!(alerts.iter().all(|alert| alert.historical || acknowledged.contains(&alert.id)));
        Ok(())
    }

    async fn read_everything(
        &self,
        node: usize,
        exported: impl Iterator<Item = &'static str>,
    ) -> anyhow::Result<()> {
        let random = &mut SmallRng::seed_from_u64(self.args.seed ^ node as u64);
        self.read_files(node, |_| true).await?;
        let start = self.recorder.now();
        self.recorder.record(start, Event::Alerts { node, alerts: self.api.every_alert(node).await? });
        let exports = exported.map(|source| Question {
            source: Some(source.to_string()),
            ..Question::new(Shape::Lines, Term::Everything)
        });
        let mut questions: Vec<_> = exports.chain((0..8).map(|_| self.draw_question(random))).collect();
        questions.extend((0..8).map(|_| self.draw_needle_question(random)));
        questions.push(Question::new(Shape::CountByFile, Term::Everything));
        join_all(questions.into_iter().map(|question| self.ask(node, question, fork(random)))).await;
        join_all((0..8).map(|_| self.ask_twins(node, fork(random)))).await;
        Ok(())
    }

    /// Our damaged files would make other people's answers partial for good.
    async fn leave(&self, node: usize) -> anyhow::Result<()> {
        let sources = self.sources().map(|source| format!("sources/{source}?confirm=true"));
        let destination = format!("destinations/{}", self.api.scope.full_name(DESTINATION));
        let rules = self.saved_rules.lock().clone().into_iter().map(|rule| format!("rules/{rule}"));
        for call in sources.chain([destination]).chain(rules) {
            self.api.remove(node, &call).await?;
        }
        Ok(())
    }
}
