//! When a slow link costs a node its work, and when it gets it back.
//!
//! Such a node answers every heartbeat and fails nothing, so no other rule would relieve it. But moving duties costs
//! listings and reloads, and a link that is only narrow looks sound as soon as it is idle. So neither step is taken at once.

use std::time::Duration;

use tokio::time::Instant;

const SLOW_AFTER: Duration = Duration::from_millis(500);
const SOUND_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkLooks {
    Sound,
    /// It is not yet known whether all links are.
    PerhapsSlow,
    Slow,
}

#[derive(Default)]
pub struct Link {
    is_slow: bool,
    /// Since when every observation has said otherwise.
    contradicted_since: Option<Instant>,
}

impl Link {
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// Whether the verdict has changed.
    pub fn observe(&mut self, looks: LinkLooks, now: Instant) -> bool {
        let (since, looks_slow) = (self.contradicted_since.take().unwrap_or(now), looks != LinkLooks::Sound);
        if looks_slow == self.is_slow {
            return false;
        }
        if looks == LinkLooks::PerhapsSlow || now - since < if looks_slow { SLOW_AFTER } else { SOUND_AFTER }
        {
            self.contradicted_since = Some(since);
            return false;
        }
        self.is_slow = looks_slow;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_flickers_changes_no_verdict() {
        let (mut link, mut now) = (Link::default(), Instant::now());
        let mut is_slow_after = |(tenths, looks_slow)| {
            for _ in 0..tenths {
                now += Duration::from_millis(100);
                link.observe(if looks_slow { LinkLooks::Slow } else { LinkLooks::Sound }, now);
            }
            link.is_slow()
        };
        assert_eq!([(4, true), (1, false), (4, true)].map(&mut is_slow_after), [false; 3]);
        assert_eq!([(2, true), (90, false), (1, true), (90, false)].map(&mut is_slow_after), [true; 4]);
        assert!(!is_slow_after((11, false)));
    }
}
