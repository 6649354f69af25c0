//! Which of a turn's alerts people have yet to hear of. No I/O.

use std::time::Duration;

use crate::ListedAlert;
use crate::destination::announced::{Announced, Grouped};

#[derive(Default)]
pub(super) struct News {
    /// The places in the turn of the alerts that are the first of their group, or in none.
    pub alerts: Vec<usize>,
    pub groups: Announced,
}

impl News {
    pub fn among(alerts: &[ListedAlert], announced: &Announced) -> Self {
        let mut news = Self::default();
        for (index, alert) in alerts.iter().enumerate() {
            if let Some((key, seconds)) = alert.group.clone().zip(alert.group_seconds) {
                let lasts = Duration::from_secs(seconds.into());
                let grouped = Grouped { key: (alert.historical, key), recorded_at: alert.recorded_at, lasts };
                if announced.covers(&grouped) || news.groups.covers(&grouped) {
                    continue;
                }
                news.groups.add(grouped);
            }
            news.alerts.push(index);
        }
        news
    }
}
