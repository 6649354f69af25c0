//! The one thing that goes wrong during a run.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::{Instant, sleep_until};

use super::link::Link;
use super::stage::{Stage, ZONES};
use super::upgrade;
use crate::harness::{Node, Signal};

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
    /// The leader has the slow link
    SlowLeader,
    /// Every third node is stopped, the leader among them
    Zone,
    /// Each node in turn is told to stop, and is started again
    Restart,
}

impl Fault {
    fn node(self) -> usize {
        usize::from(!matches!(self, Fault::CutLeader | Fault::SlowLeader | Fault::Zone | Fault::Restart))
    }

    pub fn restarts(self) -> bool {
        self == Fault::Restart
    }

    /// What must be in place before the nodes start.
    pub fn link(self) -> Option<Link> {
        matches!(self, Fault::SlowLink | Fault::SlowLeader | Fault::CutLeader)
            .then(|| Link::of_node(self.node()))
    }

    /// Gives any nodes that it has started.
    pub async fn inflict(
        self,
        args: &super::Args,
        stage: &Stage,
        span: Range<Instant>,
    ) -> anyhow::Result<Vec<Node>> {
        if self.restarts() {
            sleep_until(span.start).await;
            return upgrade::replace_in_turn(args, stage).await;
        }
        sleep_until(span.start - Duration::from_secs(2)).await;
        let node = &stage.cluster.nodes[self.node()];
        let leader = node.client.leader().await?.context("no node leads")?;
        let leads = stage.servers()[self.node()] == format!("http://{leader}");
        ensure!(leads == (self.node() == 0), "the leader changed, so there was no fault");
        for (moment, is_on) in [(span.start, true), (span.end, false)] {
            sleep_until(moment).await;
            let signal = if is_on { Signal::SIGSTOP } else { Signal::SIGCONT };
            let zone = stage.cluster.nodes.iter().step_by(ZONES);
            match (self, &stage.link) {
                (Fault::SlowLink | Fault::SlowLeader, Some(link)) => link.set_slow(is_on),
                (_, Some(link)) => link.set_cut(is_on),
                (Fault::Kill, _) => node.process.signal_family(Signal::SIGKILL),
                (Fault::Zone, _) => zone.for_each(|node| node.process.signal_family(signal)),
                _ => node.process.signal_family(signal),
            }
        }
        Ok(Vec::new())
    }
}
