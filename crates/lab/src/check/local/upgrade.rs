//! An upgrade under load, as docs/upgrading.md has it: the nodes are replaced one by one.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::{Cluster, Machine, current_program};
use crate::check::history::Event;
use crate::check::{Args, pause};
use crate::harness::wait_for;

const LONGEST_WAIT_FOR_A_FORMAT: Duration = Duration::from_secs(600);

impl Cluster {
    /// The releases are mixed from a sixth of the load to two thirds of it. The leader goes last, and is first only
    /// restarted, so that each release leads the other for a while. Faults may delay all that, so it ends only when the new
    /// format has been in force for another sixth.
    pub async fn upgrade(&self, args: &Args, ended: &CancellationToken) -> anyhow::Result<()> {
        if args.upgrade_from.is_none() {
            return Ok(());
        }
        let old_format = self.format_above(0).await?;
        pause(args.seconds / 6.0, ended).await;
        let last = self.leader().await.unwrap_or(0);
        let others = (0..self.machines.len()).filter(|node| *node != last).map(|node| (node, true));
        for (node, is_upgraded) in others.chain([(last, false)]) {
            self.restart(node, args, is_upgraded).await?;
            pause(args.seconds / 2.0 / self.machines.len() as f64, ended).await;
        }
        self.restart(last, args, true).await?;
        self.recorder.record(self.recorder.now(), Event::Upgraded);
        self.format_above(old_format).await?;
        pause(args.seconds / 6.0, ended).await;
        Ok(())
    }

    /// Waits until some node has it in force.
    async fn format_above(&self, least: u64) -> anyhow::Result<u64> {
        let format_of = async |machine: &Machine| {
            timeout(Duration::from_secs(2), machine.client().status()).await.ok()?.ok()?["format"].as_u64()
        };
        let look = || async {
            Ok(join_all(self.machines.iter().map(format_of))
                .await
                .into_iter()
                .flatten()
                .find(|it| *it > least))
        };
        wait_for(&format!("a format above {least}"), LONGEST_WAIT_FOR_A_FORMAT, look).await
    }

    async fn restart(&self, node: usize, args: &Args, is_upgraded: bool) -> anyhow::Result<()> {
        let _turn = self.handling_nodes.lock().await;
        self.record_crashes();
        let (machine, start) = (&self.machines[node], self.recorder.now());
        machine.drain().await?;
        if is_upgraded {
            machine.setup.lock().spoor = current_program(args)?;
        }
        machine.boot().await?;
        let what = format!("the {} of node {node}", if is_upgraded { "upgrade" } else { "restart" });
        self.recorder.record(start, Event::Fault { what });
        Ok(())
    }
}

impl Machine {
    async fn drain(&self) -> anyhow::Result<()> {
        let node = self.host.node.lock().take();
        if let Some(node) = node {
            node.process.terminate().await?;
        }
        self.kill();
        Ok(())
    }
}
