//! Tries the files that were being read when a node died, and fails those that kill the trial process too.
//!
//! Otherwise one such file would take down each node in turn.

use std::collections::HashMap;

use spoor_catalog::Snapshot;

use super::Job;
use crate::failure::CRASHES;
use crate::pipeline::admit::{Admitted, trouble};
use crate::pipeline::index::crew::Fault;
use crate::pipeline::index::trial::{Setup, Trial, Verdict};
use crate::task::Outcome;

/// Whoever kills processes may hit a child too, but hardly this often on one file.
const DEATHS_UNTIL_GUILTY: usize = 3;

impl Job {
    pub(super) async fn try_suspects(&mut self, snapshot: &Snapshot) -> Result<(), Outcome> {
        let node = self.node.clone();
        let Some(command) = &node.config.trial_command else { return Ok(()) };
        let mut suspects: Vec<_> = self.to_read.extract_if(.., |admitted| admitted.leased.suspect).collect();
        let mut deaths: HashMap<usize, usize> = HashMap::new();
        while !suspects.is_empty() {
            let setup = Setup {
                rules: node.rules.encoded(snapshot).await.map_err(trouble)?,
                block_bytes: node.config.block_bytes,
                segment_memory_bytes: node.config.segment_memory_bytes,
                stall_limit: node.config.stall_limit,
            };
            let items: Vec<_> = suspects.iter().map(|admitted| admitted.item.clone()).collect();
            let (command, inputs) =
                (command.clone(), self.tools.fetcher.start(suspects.iter().map(Admitted::input)));
            let until_one_fails = move || {
                let mut trial = Trial::start(&command, &setup)?;
                let mut verdicts =
                    items.iter().zip(inputs).map(|(item, input)| trial.read(item, input)).enumerate();
                std::io::Result::Ok(verdicts.find(|(_, verdict)| !matches!(verdict, Verdict::Survived)))
            };
            let tried = self.tools.pool.run(until_one_fails).await.ok_or(Outcome::Again)?;
            let failure = tried.map_err(|error| trouble(format!("cannot start a trial process: {error}")))?;
            self.to_read.extend(suspects.drain(..failure.as_ref().map_or(suspects.len(), |(at, _)| *at)));
            match failure {
                Some((_, Verdict::Died(how))) => {
                    let deaths = deaths.entry(suspects[0].position).or_default();
                    *deaths += 1;
                    if *deaths == DEATHS_UNTIL_GUILTY {
                        self.give_up(suspects.remove(0), Fault::Content(format!("{CRASHES}: {how}")));
                    }
                }
                Some((_, Verdict::Unread(error))) => self.give_up(suspects.remove(0), Fault::Store(error)),
                _ => {}
            }
        }
        Ok(())
    }
}
