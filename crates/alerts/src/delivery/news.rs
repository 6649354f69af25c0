//! Which of a turn's alerts people have yet to hear of. No I/O.

use std::time::Duration;

use super::digest::SAMPLES;
use crate::ListedAlert;
use crate::destination::announced::{Announced, Grouped};

#[derive(Default)]
pub(super) struct News {
    /// The places in the turn of the alerts that are the first of their group, or in none.
    pub alerts: Vec<usize>,
    /// Only those of which the message shows a line, or nobody would ever see one of the others.
    pub groups: Announced,
}

impl News {
    pub fn among(alerts: &[ListedAlert], announced: &Announced) -> Self {
        let (mut news, mut met) = (Self::default(), Announced::default());
        for (index, alert) in alerts.iter().enumerate() {
            if let Some((key, seconds)) = alert.group.clone().zip(alert.group_seconds) {
                let lasts = Duration::from_secs(seconds.into());
                let grouped = Grouped { key: (alert.historical, key), recorded_at: alert.recorded_at, lasts };
                if announced.covers(&grouped) || met.covers(&grouped) {
                    continue;
                }
                if news.alerts.len() < SAMPLES {
                    news.groups.add(grouped.clone());
                }
                met.add(grouped);
            }
            news.alerts.push(index);
        }
        news
    }
}
