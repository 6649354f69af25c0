//! Shortens one source's retention, a day at a time. Its files lie close to where the bound will stand.

use std::ops::Range;
use std::time::Duration;

use jiff::Timestamp;
use rand::RngExt;
use rand::rngs::SmallRng;
use reqwest::Method;
use serde_json::json;

use super::{Session, event_time_ms};
use crate::check::history::Event;
use crate::check::logs::EXPIRING;
use crate::check::pause;
use crate::harness::wait_for;

const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;
/// Files lie on so many days. The newer half is always kept, and is what a fast clock would lose.
const DAYS: i64 = 8;

/// The age of the newest of those days, which is before the other sources' first.
fn least_age_in_days(now_ms: i64) -> i64 {
    (now_ms - event_time_ms(0.0)).max(0) / DAY_MS + 2
}

/// Of a new file.
pub fn draw_start_ms(random: &mut SmallRng) -> i64 {
    let now_ms = Timestamp::now().as_second() * 1_000;
    let days = least_age_in_days(now_ms) + random.random_range(0..DAYS);
    now_ms - days * DAY_MS + random.random_range(-60..30) * 1_000
}

impl Session {
    pub(super) async fn shorten_retention(&self, mut random: SmallRng) -> anyhow::Result<()> {
        let least_age = least_age_in_days(Timestamp::now().as_millisecond());
        for days in (least_age + DAYS / 2..least_age + DAYS).rev() {
            if !pause(self.args.seconds / 5.0, &self.load_ended).await {
                break;
            }
            let (bound_ms, call) =
                (self.bound_ms(days), format!("sources/{}?confirm=true", self.api.scope.full_name(EXPIRING)));
            *self.retention_bound_ms.lock() = bound_ms.clone();
            self.recorder.record(self.recorder.now(), Event::RetentionSet { bound_ms });
            let (call, change) = (&call, &json!({ "retention_days": days }));
            let attempt = || {
                let node = self.any_node(&mut random);
                async move { Ok(self.api.send(node, Method::PATCH, call, change).await.ok()) }
            };
            wait_for("retention to be set", Duration::from_secs_f64(self.args.seconds + 180.0), attempt)
                .await?;
        }
        Ok(())
    }

    /// It moves in steps of an hour, by the slower of a node's clock and the store's.
    fn bound_ms(&self, days: i64) -> Range<i64> {
        let bound = Timestamp::now().as_millisecond() - days * DAY_MS;
        let (store_ahead, args) = (self.args.store_clock_ahead * 1_000, &self.args);
        let rest_of_run = (args.seconds + args.overtime + 2.0 * args.patience) as i64 * 1_000;
        bound + store_ahead.min(0) - HOUR_MS - 1_000..bound + store_ahead.max(0) + rest_of_run
    }
}
