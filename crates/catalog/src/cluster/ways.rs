//! What a node concludes from its rounds of trying to reach a member.

use spoor_net::NodeAddress;

/// They take longer than a member that nobody can call stays listed, so after them the fault is the caller's.
const FAILED_ROUNDS: u32 = 10;

/// The node that passes calls on, if one does.
pub type Through = Option<NodeAddress>;

#[derive(Clone, Default)]
pub struct Way {
    pub through: Through,
    /// Whether a call has been under way since the last round began.
    pub is_wanted: bool,
    failed_rounds: u32,
    /// Those of them in which the leader answered, so that the member list was not stale.
    failed_rounds_in_touch: u32,
}

impl Way {
    /// Whether there is reason for another.
    pub fn begin_round(&mut self) -> bool {
        std::mem::take(&mut self.is_wanted) || !self.is_direct()
    }

    pub fn end_round(&mut self, found: Option<Through>, is_in_touch: bool) {
        match found {
            Some(through) => *self = Self { through, is_wanted: self.is_wanted, ..Self::default() },
            None => {
                self.failed_rounds += 1;
                self.failed_rounds_in_touch += u32::from(is_in_touch);
            }
        }
    }

    pub fn is_direct(&self) -> bool {
        self.through.is_none() && self.failed_rounds == 0
    }

    pub fn is_lost(&self) -> bool {
        self.failed_rounds >= FAILED_ROUNDS
    }

    pub fn is_lost_by_own_fault(&self) -> bool {
        self.failed_rounds_in_touch >= FAILED_ROUNDS
    }
}
