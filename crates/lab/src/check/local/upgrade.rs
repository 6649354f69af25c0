//! An upgrade under load, as the changelog has it: every node is stopped first.
//!
//! Nothing is paused or drained, so a backlog and rewrites cross it. Earlier releases always replaced a rewritten file's
//! lines, and the new one does so once it is set to. Until then the store withholds that one source's files.

use futures::future::try_join_all;

use super::{Cluster, Machine, install_current};
use crate::check::history::Event;
use crate::check::logs::REWRITTEN;
use crate::check::record::Session;
use crate::check::{Args, pause};
use crate::store::Faults;

impl Cluster {
    pub async fn upgrade(&self, args: &Args, session: &Session) -> anyhow::Result<()> {
        if args.upgrade_from.is_none() {
            return Ok(());
        }
        pause(args.seconds / 3.0, &session.load_ended).await;
        let _turn = self.handling_nodes.lock().await;
        self.record_crashes();
        let start = self.recorder.now();
        try_join_all(self.machines.iter().map(Machine::drain)).await?;
        session.note_old_release_has_stopped();
        self.change_store_faults(|old| Faults { withhold: Some(format!("logs/{REWRITTEN}/")), ..old })
            .await?;
        self.machines.iter().try_for_each(|machine| install_current(&mut machine.setup.lock(), args))?;
        try_join_all(self.machines.iter().map(Machine::boot)).await?;
        session.set_old_lines_to_go().await?;
        self.change_store_faults(|old| Faults { withhold: None, ..old }).await?;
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
