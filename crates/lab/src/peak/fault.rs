//! The one thing that goes wrong during a run.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::{Instant, sleep_until};

use super::link::Link;
use super::stage::Stage;
use crate::harness::Signal;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// A follower is killed
    Kill,
    /// A follower and its workers are stopped
    Pause,
    /// A follower's link has 100 Mbit/s each way and 200 ms of delay
    SlowLink,
    /// The leader loses the store, its peers and its clients, and nobody is told
    CutLeader,
}

impl Fault {
    fn node(self) -> usize {
        usize::from(self != Fault::CutLeader)
    }

    /// What must be in place before the nodes start.
    pub fn link(self) -> Option<Link> {
        matches!(self, Fault::SlowLink | Fault::CutLeader).then(|| Link::of_node(self.node()))
    }

    pub async fn inflict(self, stage: &Stage, span: Range<Instant>) -> anyhow::Result<()> {
        sleep_until(span.start - Duration::from_secs(2)).await;
        let node = &stage.cluster.nodes[self.node()];
        let leader = node.client.leader().await?.context("no node leads")?;
        let leads = stage.servers()[self.node()] == format!("http://{leader}");
        ensure!(leads == (self == Fault::CutLeader), "the leader changed, so there was no fault");
        for (moment, is_on) in [(span.start, true), (span.end, false)] {
            sleep_until(moment).await;
            match (self, &stage.link) {
                (Fault::SlowLink, Some(link)) => link.set_slow(is_on),
                (_, Some(link)) => link.set_cut(is_on),
                (Fault::Kill, _) => node.process.signal_family(Signal::SIGKILL),
                _ => node.process.signal_family(if is_on { Signal::SIGSTOP } else { Signal::SIGCONT }),
            }
        }
        Ok(())
    }
}
