//! Matches with dates far ahead.

use super::cases::{a, count};
use super::rig::{EPOCH, Rig};
use crate::fixture::seconds;

#[tokio::test(start_paused = true)]
#[ignore = "known issue: once a rule has forgotten matches of over 8,192 future times, windows between the nearest get no `lt` verdict"]
async fn known_issue_thousands_of_future_dates_withhold_a_verdict() {
    const DAY: i64 = 86_400;
    let mut rig = Rig::new(&count("< 3")).await;
    let then = rig.node.environment.now().seconds() - EPOCH + 3 * DAY;
    let times = [-300, 300].into_iter().chain((1..8300).map(|at| at * 900 + 300));
    rig.land(&a("ann", times.flat_map(|time| [then + time; 3]))).await;
    seconds((3 * DAY - 600) as f64).await;
    rig.land(&a("ann", [then])).await;
    assert_eq!(rig.outcome().await, ["ann 1"]);
}
