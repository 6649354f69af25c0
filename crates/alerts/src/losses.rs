//! When an object that cannot be read counts as lost. No I/O.
//!
//! What follows from a loss cannot be undone, and a store or a gateway may be wrong for a while. So the loss must
//! have been seen again and again, by a monotonic clock.

use std::collections::HashMap;
use std::time::Duration;

use spoor_model::ObjectId;
use tokio::time::Instant;

pub(crate) const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(2);
const MUST_LAST: Duration = Duration::from_secs(45);
/// An object that nobody looked at for so long may have been sound meanwhile.
const LONGEST_LAPSE: Duration = Duration::from_secs(15);
/// After so many losses that lasted, more are believed at once. Else thousands would hold up alerts for hours.
const MASS_LOSS: usize = 8;
const REMEMBERED: usize = 100_000;

/// An object, and where the part that was read starts.
pub(crate) type Part = (ObjectId, u64);

#[derive(Default)]
pub(crate) struct Losses {
    suspects: HashMap<Part, Suspect>,
    /// How many objects were found lost, each soon after the one before; the last of them, and when.
    run: Option<(usize, ObjectId, Instant)>,
}

struct Suspect {
    first_seen: Instant,
    last_seen: Instant,
    is_lost: bool,
}

impl Losses {
    /// Notes that the part is missing or damaged, and says whether to believe that.
    pub fn is_lost(&mut self, part: Part, now: Instant) -> bool {
        if self.suspects.len() >= REMEMBERED {
            self.suspects.retain(|_, suspect| !suspect.is_lost && now - suspect.last_seen <= LONGEST_LAPSE);
        }
        let suspect =
            self.suspects.entry(part).or_insert(Suspect { first_seen: now, last_seen: now, is_lost: false });
        if now - std::mem::replace(&mut suspect.last_seen, now) > LONGEST_LAPSE {
            suspect.first_seen = now;
        }
        let run = self.run.filter(|(.., at)| now - *at <= LONGEST_LAPSE);
        let found = run.map_or(0, |(found, ..)| found);
        if !suspect.is_lost && (now - suspect.first_seen >= MUST_LAST || found >= MASS_LOSS) {
            suspect.is_lost = true;
            let is_another = run.is_none_or(|(_, object, _)| object != part.0);
            self.run = Some((found + usize::from(is_another), part.0, now));
        }
        suspect.is_lost
    }

    pub fn clear(&mut self, part: Part) {
        self.suspects.remove(&part);
    }
}
