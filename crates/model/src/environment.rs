//! The wall clock and randomness, injected so that a simulation can control them.
//!
//! Waiting and elapsed time go through `tokio::time`, which a simulation pauses.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::Timestamp;

/// A wall clock. It may be wrong or jump, so nothing that must be safe depends on it.
pub trait Clock: Send + Sync {
    fn now(&self) -> Timestamp;
}

pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&self) -> Timestamp {
        jiff::Timestamp::now().into()
    }
}

/// Sixteen bits of a segment's name, which hint at the node that wrote it, so that a hunt knows whom to ask for its filter.
/// Nothing that must be right depends on them: older names have random bits there, and two nodes may sign alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Signature(pub u16);

#[derive(Clone)]
pub struct Environment {
    clock: Arc<dyn Clock>,
    random: Arc<Mutex<StdRng>>,
    pub(crate) signature: Option<Signature>,
}

impl Environment {
    /// The real clock, and randomness that is fit for secrets.
    pub fn system() -> Self {
        Self {
            clock: Arc::new(SystemClock),
            random: Arc::new(Mutex::new(StdRng::from_rng(&mut rand::rng()))),
            signature: None,
        }
    }

    pub fn seeded(seed: u64, clock: Arc<dyn Clock>) -> Self {
        Self { clock, random: Arc::new(Mutex::new(StdRng::seed_from_u64(seed))), signature: None }
    }

    /// For the node that writes segments with it.
    pub fn signing(self, signature: Signature) -> Self {
        Self { signature: Some(signature), ..self }
    }

    pub fn now(&self) -> Timestamp {
        self.clock.now()
    }

    pub fn random(&self) -> u64 {
        self.random.lock().random()
    }
}
