//! A rule that waits for whole windows, over a group in which only some lines have a second reading.

use super::cases::{NONE, a, add_the_source_again, correlation, count, crowd, native, pays};
use super::rig::{Rig, line};
use super::shards::divide_eagerly;

/// The shipper's `user` is `relay`.
pub fn relayed(user: &str, second: i64, amount: u32) -> String {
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

#[tokio::test(start_paused = true)]
async fn an_alert_mutes_just_the_readings_that_gave_it_also_after_a_rebuild() {
    for bytes in [1 << 20, 1_000] {
        for fault in ["none", "restart", "lost windows", "lost page"] {
            let mut rig = Rig::with(1, &count("= 3"), |config| config.counting_bytes = bytes).await;
            rig.land(&(a("before", 0..3) + &crowd(50))).await;
            assert_eq!(rig.outcome().await, ["before 3"]);
            let relays = relayed("x", 0, 1) + &relayed("y", 1, 1) + &relayed("one", 2, 1);
            rig.land(&(a("all", 0..3) + &a("one", 0..2) + &relays)).await;
            assert_eq!(rig.outcome().await, ["all 3", "before 3", "one 3", "relay 3"]);
            rig.suffer(fault).await;
            // Only now does the default reading have three.
            rig.land(&a("one", [9])).await;
            for _ in 0..2 {
                let expected = ["all 3", "before 3", "one 3", "one 3", "relay 3"];
                assert_eq!(rig.outcome().await, expected, "{bytes} {fault}");
                rig.suffer(fault).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_threshold_does_not_add_up_the_windows_of_different_readings() {
    let inner = "---\nid: few\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 10s, condition: {lt: 3}}";
    for (bytes, generate) in [(1 << 20, false), (1_000, false), (1 << 20, true), (1_000, true)] {
        for fault in ["none", "restart", "lost windows", "lost page"] {
            let outer =
                format!("type: event_count, rules: [few], generate: {generate}, condition: {{gte: 2}}");
            let mut rig = Rig::with(1, &(correlation(&outer) + inner), |it| it.counting_bytes = bytes).await;
            rig.land(&(a("before", [0]) + &crowd(20))).await;
            assert_eq!(rig.outcome().await, NONE);
            rig.land(&(relayed("mixed", 0, 1) + &a("mixed", [1]))).await;
            assert_eq!(rig.outcome().await, NONE, "{bytes} {fault}");
            rig.suffer(fault).await;
            rig.land(&(a("before", [30]) + &relayed("mixed", 30, 1))).await;
            for _ in 0..2 {
                let expected = ["before 2", "mixed 2", "relay 2"];
                assert_eq!(rig.outcome().await, expected, "{bytes} {generate} {fault}");
                rig.suffer(fault).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_counts_a_recalled_one_names_its_source_and_never_a_namesake() {
    let inner = "---\nid: few\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 10s, condition: {lt: 3}}";
    let rules = correlation("type: event_count, rules: [few], generate: true, condition: {gte: 2}") + inner;
    for (is_added_again, unbroken, rebuilt) in
        [(false, vec!["logs"], vec!["logs"]), (true, vec!["(removed)", "logs"], vec![])]
    {
        for (fault, expected) in [("none", unbroken), ("lost windows", rebuilt)] {
            let mut rig = Rig::new(&rules).await;
            rig.land(&a("ann", [0])).await;
            assert_eq!(rig.outcome().await, NONE);
            if is_added_again {
                add_the_source_again(&rig, Default::default()).await;
            }
            rig.suffer(fault).await;
            rig.land(&a("ann", [30])).await;
            assert_eq!(rig.outcome().await, ["ann 2"], "{is_added_again} {fault}");
            assert_eq!(rig.alerts().await[0].counted_sources, expected, "{is_added_again} {fault}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_names_every_source_of_the_findings_that_it_counts() {
    let outers = ["event_count, condition: {gte: 2}", "event_count, condition: {eq: 2}", "temporal"];
    let hardships = [("restart", 1 << 20), ("lost windows", 1 << 20), ("none", 176)];
    for (outer, inner) in outers.into_iter().flat_map(|it| [(it, "gte"), (it, "eq")]) {
        let rules = correlation(&format!("rules: [two, b], generate: true, type: {outer}"))
            + "---\nid: two\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 30s, "
            + &format!("condition: {{{inner}: 2}}}}");
        for (fault, bytes) in hardships {
            let mut rig =
                Rig::with(1, &rules, |it| (it.counting_bytes, it.counting_group_bytes) = (bytes, bytes))
                    .await;
            for source in ["other", "logs"] {
                rig.source = source;
                rig.land(&a("ann", [0])).await;
            }
            crate::fixture::seconds(170.0).await;
            rig.suffer(fault).await;
            rig.land(&super::cases::b("ann", 5)).await;
            assert_eq!(rig.outcome().await, ["ann 2"], "{outer} {inner} {fault} {bytes}");
            assert_eq!(rig.alerts().await[0].counted_sources, ["logs", "other"], "{outer} {inner} {fault}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_another_reading_has_muted_still_reaches_a_correlation() {
    let bursts = "id: burst\nwindow: 10s\nquery: 'a=true | count by user | where count = 3'\n---\n\
        id: r\ncorrelation: {type: event_count, rules: [burst], group-by: [user], timespan: 10m, generate: true, \
        condition: {gte: 2}}";
    let mut rig = Rig::new(bursts).await;
    let sent = |second, [outer, inner]: [&str; 2]| relayed(inner, second, 1).replace("relay", outer);
    let first = [["ann", "ann"], ["ann", "ann"], ["ANN", "ann"]];
    let second = [["ann", "x"], ["ann", "y"], ["ann", "z"]];
    let lines = (0..).zip(first).chain((100..).zip(second)).map(|(second, users)| sent(second, users));
    rig.land(&String::from_iter(lines)).await;
    assert_eq!(rig.outcome().await, ["ann 2"]);
    let of_bursts = spoor_alerts::AlertFilter { rule: Some("burst".into()), ..Default::default() };
    assert_eq!(rig.node.list(of_bursts).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn so_does_one_in_two_spellings_after_an_earlier_file_has_alerted_under_another_reading() {
    let bursts = "id: burst\nwindow: 10s\nquery: 'a=true | count by user | where count = 2'\n---\n\
        id: r\ncorrelation: {type: event_count, rules: [burst], group-by: [user], timespan: 10m, generate: true, \
        condition: {gte: 2}}";
    let sent = |second, outer, inner| relayed(inner, second, 1).replace("relay", outer);
    for fault in ["none", "restart", "lost windows"] {
        let mut rig = Rig::new(bursts).await;
        for text in [
            sent(0, "ann", "W") + &sent(1, "ann", "x"),
            sent(2, "p", "ann") + &sent(3, "q", "ANN"),
            sent(100, "r", "ann") + &sent(101, "s", "ann"),
        ] {
            rig.land(&text).await;
            crate::fixture::seconds(600.0).await;
            rig.suffer(fault).await;
        }
        assert_eq!(rig.outcome().await, ["ann 2"], "{fault}");
        let of_bursts = spoor_alerts::AlertFilter { rule: Some("burst".into()), ..Default::default() };
        assert_eq!(rig.node.list(of_bursts).await.len(), 2, "{fault}");
    }
}
