//! Which of a turn's alerts people have yet to hear of, and the few that their message shows. No I/O.

use std::sync::Arc;
use std::time::Duration;

use super::shown::{LISTED_IDS, SAMPLES, abridged};
use crate::ListedAlert;
use crate::destination::announced::{Announced, Grouped};

/// The abridged alerts, and a request that shows them.
const SHOWN_BYTES: usize = 128 << 10;
const BYTES_PER_GROUP: usize = 128;

#[derive(Default)]
pub(super) struct News {
    announced: Arc<Announced>,
    met: Announced,
    first: Option<ListedAlert>,
    /// Of the first alerts, new or not.
    pub ids: Vec<String>,
    /// The first of the alerts that are the first of their group, or in none.
    pub samples: Vec<ListedAlert>,
    pub new_groups: usize,
    /// Only those of which the message shows a line, or nobody would ever see one of the others.
    pub groups: Announced,
}

impl News {
    pub fn since(announced: Arc<Announced>) -> Self {
        Self { announced, ..Self::default() }
    }

    pub fn bytes_for(alerts: usize) -> usize {
        SHOWN_BYTES + alerts * BYTES_PER_GROUP
    }

    pub fn first(&self) -> &ListedAlert {
        self.first.as_ref().expect("a turn has an alert")
    }

    pub fn add(&mut self, alert: ListedAlert) {
        self.first.get_or_insert_with(|| abridged(&alert));
        if self.ids.len() < LISTED_IDS {
            self.ids.push(alert.id.clone());
        }
        let is_shown = self.samples.len() < SAMPLES;
        if let Some((key, seconds)) = alert.group.clone().zip(alert.group_seconds) {
            let lasts = Duration::from_secs(seconds.into());
            let grouped = Grouped { key: (alert.historical, key), recorded_at: alert.recorded_at, lasts };
            if self.announced.covers(&grouped) || self.met.covers(&grouped) {
                return;
            }
            if is_shown {
                self.groups.add(grouped.clone());
            }
            self.met.add(grouped);
            self.new_groups += 1;
        }
        if is_shown {
            self.samples.push(abridged(&alert));
        }
    }
}
