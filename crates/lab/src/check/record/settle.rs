//! After the faults: lets the cluster catch up by itself, then reads everything from every node.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::{Session, fork};
use crate::check::history::{Alert, Event, Question, Shape, Status};
use crate::check::logs::{COUNTING_RULE, SOURCES, Term};

impl Session {
    /// Running out of patience is no error here: the judge will say what is missing.
    pub async fn settle(&self) -> anyhow::Result<()> {
        let start = self.recorder.now();
        let catching_up = async {
            while self.ensure_caught_up().await.is_err() {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
        };
        let _ = tokio::time::timeout(Duration::from_secs_f64(self.args.patience), catching_up).await;
        self.recorder.record(start, Event::Settled);
        join_all((0..self.api.nodes()).map(|node| async move {
            if let Err(error) = self.read_everything(node).await {
                let error = format!("{error:#}");
                self.recorder.record(self.recorder.now(), Event::FinalCallFailed { node, error });
            }
        }))
        .await;
        Ok(())
    }

    async fn ensure_caught_up(&self) -> anyhow::Result<()> {
        let rows = self.list_files(0).await?;
        let listed: HashSet<_> =
            rows.iter().map(|row| (&row.file, row.state.as_str(), row.records)).collect();
        for (name, file) in &self.producers.lock().resting {
            let row = if file.content.damaged {
                (name, "failed", 0)
            } else {
                (name, "indexed", file.content.records)
            };
            ensure!(listed.contains(&row));
        }
        for node in 0..self.api.nodes() {
            let status: Status = self.api.one(node, "status").await?;
            ensure!(status.current && status.files_pending == 0 && status.nodes.len() == self.api.nodes());
        }
        let alerts: Vec<Alert> = self.api.list(0, "alerts").await?;
        let counted = alerts.iter().filter(|alert| alert.rule == COUNTING_RULE).count();
        ensure!(counted >= self.producers.lock().full_groups);
        let acknowledged = self.receiver.acknowledged.lock();
        ensure!(alerts.iter().all(|alert| acknowledged.contains(&alert.id)));
        Ok(())
    }

    async fn read_everything(&self, node: usize) -> anyhow::Result<()> {
        let random = &mut SmallRng::seed_from_u64(self.args.seed ^ node as u64);
        self.read_files(node, |_| true).await?;
        self.read_status(node).await?;
        self.read_alerts(node, None).await?;
        let exports = SOURCES.iter().skip(node).step_by(self.api.nodes()).map(|source| Question {
            source: Some(source.to_string()),
            ..Question::new(Shape::Lines, Term::Everything)
        });
        let mut questions: Vec<_> = exports.chain((0..8).map(|_| self.draw_question(random))).collect();
        questions.push(Question::new(Shape::CountByFile, Term::Everything));
        join_all(questions.into_iter().map(|question| self.ask(node, question, fork(random)))).await;
        Ok(())
    }
}
