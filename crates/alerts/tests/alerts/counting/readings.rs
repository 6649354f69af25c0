//! A rule that waits for whole windows, over a group in which only some lines have a second reading.

use super::cases::{NONE, a, correlation, count, crowd, native, pays};
use super::rig::{Rig, line};
use super::shards::divide_eagerly;

/// The shipper's `user` is `relay`.
fn relayed(user: &str, second: i64, amount: u32) -> String {
    let message = serde_json::json!({"user": user, "v": amount}).to_string();
    line(second, "relay", &format!(r#""a":true,"message":{}"#, serde_json::json!(message)))
}

#[tokio::test(start_paused = true)]
async fn each_reading_counts_with_the_lines_that_have_only_one() {
    for (bytes, is_divided) in [(1 << 20, false), (1_000, false), (1_000, true)] {
        for fault in ["none", "restart", "lost windows", "lost page"] {
            let mut rig = Rig::with(1, &count("= 3"), |config| {
                (config.counting_bytes, config.counting_group_bytes) = (bytes, bytes);
                if is_divided {
                    divide_eagerly(config);
                }
            })
            .await;
            rig.land(&(a("before", 0..3) + &a("late", 0..2) + &crowd(50))).await;
            assert_eq!(rig.outcome().await, ["before 3"]);
            for lines in [a("plain", 0..3), a("mixed", 0..2), a("large", 0..40), a("relay", 0..3)] {
                rig.land(&lines).await;
            }
            // The default reading's window opens at 50, whatever another puts before it.
            rig.land(&(a("shifted", [50, 70, 80]) + &relayed("shifted", 0, 1))).await;
            rig.suffer(fault).await;
            rig.land(&["mixed", "late", "large", "large", "large"].map(|user| relayed(user, 5, 1)).concat())
                .await;
            let expected = ["before 3", "late 3", "mixed 3", "plain 3", "relay 3", "shifted 3"];
            assert_eq!(rig.outcome().await, expected, "{bytes} {is_divided} {fault}");
            rig.suffer(fault).await;
            assert_eq!(rig.outcome().await, expected, "again: {bytes} {is_divided} {fault}");
            let groups = rig.alerts().await.into_iter().map(|it| it.window.unwrap().group);
            let mut marked = Vec::from_iter(groups.filter(|it| it.len() > 1).map(|it| it[0].1.clone()));
            marked.sort();
            assert_eq!(marked, ["late", "mixed", "relay"]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_ceiling_an_average_and_a_share_are_of_all_a_readings_lines() {
    let share = correlation("type: value_percentile, rules: [a], condition: {field: v, gt: 90}");
    for rule in [count("< 3"), native("stats avg(v) as m by user | where m > 50"), share] {
        let mut rig = Rig::new(&rule).await;
        let own = pays("eve", 0, "1").repeat(3) + &pays("relay", 0, "1").repeat(2) + &pays("relay", 0, "2");
        rig.land(&(own + &pays("eve", 0, "2") + &relayed("eve", 1, 99))).await;
        assert_eq!(rig.outcome().await, NONE, "{rule}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_finding_that_all_readings_give_counts_once_in_the_rule_that_reads_it() {
    let inner = "---\nid: few\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 1m, condition: {eq: 2}}";
    for (condition, expected) in
        [("gte: 2", &[][..]), ("gte: 1", &["mixed 1", "plain 1"]), ("lt: 2", &["mixed 1", "plain 1"])]
    {
        let outer = correlation(&format!("type: event_count, rules: [few], condition: {{{condition}}}"));
        let mut rig = Rig::new(&(outer + inner)).await;
        rig.land(&a("other", [0])).await;
        rig.land(&(a("plain", 0..2) + &a("mixed", [0]) + &relayed("mixed", 1, 1))).await;
        assert_eq!(rig.outcome().await, expected, "{condition}");
    }
}
