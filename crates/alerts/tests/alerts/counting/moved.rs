//! A match that moves to another time, or gives way to another, leaves its former window wherever that is stored.

use spoor_model::SourceSettings;

use super::cases::{NONE, a, add_the_source_again, count};
use super::older_lines::{FOUR_MATCHES, bursts, reader};
use super::rig::Rig;
use crate::fixture::{Cluster, seconds};

const MINUTE: i64 = 60;
/// Counting's memory, and a group's.
const SIZES: [(usize, usize); 4] = [(1 << 20, 1 << 20), (0, 1 << 20), (0, FOUR_MATCHES), (0, 1_000)];
/// At minute 0, or at minute 60 in the Azores.
const WITHOUT_ZONE: &str = "{\"time\":\"2026-03-01 10:00:00\",\"user\":\"ann\",\"a\":true}\n";

fn at_minutes<const N: usize>(minutes: [i64; N]) -> String {
    a("ann", minutes.map(|it| it * MINUTE))
}

/// Each match that leaves memory is a piece of its own.
async fn with_sizes(rules: &str, sizes: (usize, usize)) -> Rig {
    let mut cluster = Cluster::new(1);
    (cluster.config.counting_bytes, cluster.config.counting_group_bytes) = sizes;
    (cluster.config.counting_page_bytes, cluster.faults) = (200, Default::default());
    Rig::on(cluster, rules).await
}

async fn with_a_line_to_move(condition: &str, span: &str, sizes: (usize, usize)) -> Rig {
    let rule = count(condition).replace("1m", span);
    let rig = with_sizes(&rule, sizes).await;
    rig.node.land("moves.json", WITHOUT_ZONE).await;
    rig
}

async fn move_it(rig: &Rig) {
    let mut settings = SourceSettings::default();
    settings.read.timezone = Some("Atlantic/Azores".into());
    add_the_source_again(rig, settings).await;
    rig.node.land_in("logs", "moves.json", WITHOUT_ZONE, true).await;
    seconds(60.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_line_that_is_read_again_at_another_time_leaves_the_window_that_waits() {
    for sizes in SIZES {
        for (span, minutes) in [("70m", 70.0), ("30m", 30.0)] {
            let mut rig = with_a_line_to_move("< 9", span, sizes).await;
            rig.land(&at_minutes([-20, -19])).await;
            move_it(&rig).await;
            seconds(minutes * 60.0).await;
            assert_eq!(rig.outcome().await, ["ann 1", "ann 2"], "{sizes:?} {span}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_help_late_matches_of_its_former_time_to_a_threshold() {
    for sizes in SIZES {
        let mut rig = with_a_line_to_move(">= 3", "10m", sizes).await;
        seconds(10.0).await;
        move_it(&rig).await;
        rig.land(&at_minutes([1, 2])).await;
        assert_eq!(rig.outcome().await, NONE, "{sizes:?}");
        rig.land(&at_minutes([61, 62])).await;
        assert_eq!(rig.outcome().await, ["ann 3"], "{sizes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_window_that_it_had_opened_still_open_there() {
    for sizes in SIZES {
        let mut rig = with_a_line_to_move("= 42", "10m", sizes).await;
        rig.land(&a("ann", 300..340)).await;
        seconds(600.0).await;
        assert_eq!(rig.outcome().await, NONE, "{sizes:?}");
        move_it(&rig).await;
        rig.land(&at_minutes([9, 13])).await;
        seconds(600.0).await;
        assert_eq!(rig.outcome().await, ["ann 42"], "{sizes:?}");
    }
}

fn reader_of_bursts(condition: &str) -> String {
    reader(condition, &bursts()).replace("1m", "5m")
}

/// One in each ten seconds.
fn bursts_in(seconds: std::ops::Range<i64>) -> String {
    a("ann", seconds.step_by(10).flat_map(|second| [second, second + 1]))
}

#[tokio::test(start_paused = true)]
async fn no_window_opens_at_the_time_that_a_burst_had_before_its_older_lines_were_found() {
    for sizes in SIZES {
        let mut rig = with_sizes("id: other\nquery: b=true\n", sizes).await;
        rig.land(&a("ann", [299, 300])).await;
        assert!(rig.save(&reader_of_bursts("lt: 99")).await);
        // For his window the rest is searched, so her next one needs no search.
        rig.land(&(bursts_in(0..290) + &a("bob", [320, 320]))).await;
        assert_eq!(rig.outcome().await, ["ann 30", "bob 1"], "{sizes:?}");
        // The first of these goes on from the older lines, so the second opens the window, which then holds the last.
        rig.land(&bursts_in(302..613)).await;
        assert_eq!(rig.outcome().await, ["ann 30", "ann 31", "bob 1"], "{sizes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_was_found_as_historical_and_as_live_still_counts_once_beside_a_late_one() {
    for sizes in SIZES {
        for condition in ["eq: 12", "gte: 12"] {
            let mut rig = with_sizes(&reader_of_bursts(condition), sizes).await;
            rig.land_as(&bursts_in(0..100), true).await;
            for second in [71, 260] {
                rig.land(&a("ann", [second, second])).await;
                assert_eq!(rig.outcome().await, NONE, "{sizes:?} {condition} {second}");
            }
            rig.land(&a("ann", [270, 270])).await;
            assert_eq!(rig.outcome().await, ["ann 12"], "{sizes:?} {condition}");
        }
    }
}
