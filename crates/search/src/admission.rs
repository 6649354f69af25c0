//! Lets queries in, and takes their turn back from those that nobody reads.

use std::sync::Arc;
use std::time::Duration;

use crate::protocol::Lane;
use crate::schedule::fair::{QueueFull, Slot};
use crate::schedule::memory::{Claim, Memory};
use crate::schedule::turns::Turns;
use crate::{Config, SearchError};

/// The events on their way to a reader, in the query and in the HTTP server.
const BUFFER_BYTES: usize = 1 << 20;
/// A reader that has kept its query waiting this long in all must give way to one that waits for a turn.
const MOST_DAWDLING: Duration = Duration::from_secs(1);

pub struct Admission {
    lanes: [Turns; Lane::ALL.len()],
    pub memory: Memory,
}

/// A query's memory, and while it runs, its turn.
pub struct Ticket {
    admission: Arc<Admission>,
    principal: Arc<str>,
    lane: Lane,
    turn: Option<Slot>,
    pub claim: Claim,
    /// How long its reader has kept it waiting in this turn.
    dawdled: Duration,
    /// As of the end of its last turn.
    refusals: u64,
}

impl Admission {
    pub fn new(config: &Config, cores: usize) -> Self {
        let turns = |lane| match lane {
            Lane::Quick => config.hunts_per_core * cores,
            Lane::Large => config.large_hunts_per_core * cores,
            Lane::Background | Lane::Sweep => config.scans_at_once,
        };
        let lanes = Lane::ALL.map(|lane| Turns::new(turns(lane), config.waiting_per_principal));
        Self { lanes, memory: Memory::new(config.memory_bytes) }
    }

    /// `bytes` is what the question itself takes.
    pub fn ticket(self: &Arc<Self>, principal: &str, bytes: usize) -> Result<Ticket, SearchError> {
        let (needed, most) = (BUFFER_BYTES + bytes, self.memory.largest_claim());
        if needed > most {
            return Err(SearchError::TooLarge(format!(
                "it needs {} MiB, and this node has {} MiB for a query; ask for fewer indicators or rules at once",
                needed.div_ceil(1 << 20),
                most >> 20
            )));
        }
        let claim = self.memory.claim(principal, needed).map_err(|_| SearchError::Overloaded)?;
        let (admission, principal) = (self.clone(), principal.into());
        Ok(Ticket {
            admission,
            principal,
            lane: Lane::Quick,
            turn: None,
            claim,
            dawdled: Duration::ZERO,
            refusals: 0,
        })
    }

    pub fn running(&self) -> usize {
        self.lanes.iter().map(|turns| turns.queue.holders()).sum()
    }

    pub fn waiting(&self) -> usize {
        self.lanes.iter().map(|turns| turns.queue.waiting()).sum()
    }
}

impl Ticket {
    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// In place of any that it has.
    pub async fn take_turn(&mut self, lane: Lane) -> Result<(), SearchError> {
        (self.turn, self.lane) = (None, lane);
        let turn = self.admission.lanes[lane as usize].take(&self.principal).await;
        self.turn = Some(turn.map_err(|QueueFull| SearchError::Overloaded)?);
        self.dawdled = Duration::ZERO;
        self.claim.set_running(true);
        Ok(())
    }

    pub fn end_turn(&mut self) {
        (self.turn, self.refusals) = (None, self.admission.memory.refusals());
        self.claim.set_running(false);
    }

    /// Notes that the reader has kept the query `waiting`, and says whether that is now at the cost of others.
    /// `uses` is its memory besides what it holds.
    pub fn is_in_the_way(&mut self, waiting: Duration, uses: usize) -> bool {
        self.dawdled += waiting;
        let is_wanted = match self.turn {
            Some(_) if uses > self.claim.share() => return true,
            Some(_) => self.admission.lanes[self.lane as usize].queue.waiting() > 0,
            None => self.claim.holds_more_than_a_share() && self.admission.memory.refusals() > self.refusals,
        };
        is_wanted && self.dawdled >= MOST_DAWDLING
    }
}
