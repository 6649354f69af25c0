//! A rolling upgrade under load.

use tokio_util::sync::CancellationToken;

use super::{Cluster, program};
use crate::check::history::Event;
use crate::check::{Args, pause};

impl Cluster {
    /// The two versions run side by side for the middle third of the load.
    pub async fn upgrade(&self, args: &Args, ended: &CancellationToken) -> anyhow::Result<()> {
        if args.upgrade_from.is_none() {
            return Ok(());
        }
        pause(args.seconds / 3.0, ended).await;
        for (number, machine) in self.machines.iter().enumerate() {
            let turn = self.handling_nodes.lock().await;
            self.record_crashes();
            let (start, old) = (self.recorder.now(), machine.host.node.lock().take());
            if let Some(old) = old {
                old.process.terminate().await?;
            }
            machine.kill();
            machine.setup.lock().spoor = program(args)?;
            machine.boot().await?;
            self.recorder.record(start, Event::Fault { what: format!("node {number} was upgraded") });
            drop(turn);
            pause(args.seconds / 3.0 / args.nodes as f64, ended).await;
        }
        Ok(())
    }
}
