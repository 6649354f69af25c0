//! An upgrade under load, as the changelog has it: every node is stopped first.

use futures::future::try_join_all;

use super::{Cluster, Machine, install_current};
use crate::check::history::Event;
use crate::check::record::Session;
use crate::check::{Args, pause};

impl Cluster {
    pub async fn upgrade(&self, args: &Args, session: &Session) -> anyhow::Result<()> {
        if args.upgrade_from.is_none() {
            return Ok(());
        }
        pause(args.seconds / 3.0, &session.load_ended).await;
        session.finish_rewriting().await;
        let _turn = self.handling_nodes.lock().await;
        self.record_crashes();
        let start = self.recorder.now();
        try_join_all(self.machines.iter().map(Machine::drain)).await?;
        session.begin_rewriting_kept_files();
        self.machines.iter().try_for_each(|machine| install_current(&mut machine.setup.lock(), args))?;
        try_join_all(self.machines.iter().map(Machine::boot)).await?;
        self.recorder.record(start, Event::Fault { what: "the upgrade".into() });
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
