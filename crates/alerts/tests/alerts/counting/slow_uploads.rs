//! Which historical alerts of counting rules are delivered once a notification shows that one file was new.

use spoor_alerts::DestinationKind;

use super::cases::{a, b, correlation, count};
use super::readings::relayed;
use super::rig::{Rig, line};
use crate::fixture::seconds;

async fn with_history(rules: &str, slow: &str, old: &str) -> Rig {
    let mut rig = Rig::new(rules).await;
    rig.node.add_destination("hook", DestinationKind::Webhook).await;
    rig.node.land_in("logs", "slow.json", slow, true).await;
    rig.land_as(old, true).await;
    rig
}

async fn notify(Rig { node, .. }: &Rig) {
    let source = node.catalog.latest().source_named("logs").unwrap().source.id;
    let file = node.catalog.ledger().file(source, "slow.json").await.unwrap().unwrap().file;
    node.alerts.rules().note_slow_uploads(source, vec![(file.key, file.version.etag)]).await.unwrap();
}

/// Each as its user and value.
async fn delivered(rig: &Rig) -> Vec<String> {
    seconds(600.0).await;
    rig.node.drained("hook").await;
    let sent = rig.cluster.receiver.ids("hook");
    let windows =
        rig.alerts().await.into_iter().filter(|it| sent.contains(&it.id)).filter_map(|it| it.window);
    let mut all = Vec::from_iter(windows.map(|it| format!("{} {}", it.group[0].1, it.value)));
    all.sort();
    all
}

fn from(user: &str, host: &str, seconds: &[i64]) -> String {
    seconds.iter().map(|second| line(*second, user, &format!(r#""a":true,"host":"{host}""#))).collect()
}

fn inner(id: &str, input: &str, condition: &str) -> String {
    format!(
        "---\nid: {id}\ncorrelation: {{type: event_count, rules: [{input}], group-by: [user, host], \
         timespan: 10s, condition: {{{condition}}}}}\n"
    )
}

/// The late lines of Bob and Cy are in the group and time of an alert, but in no burst.
#[tokio::test(start_paused = true)]
async fn a_rule_that_reads_findings_pages_only_if_one_of_them_counted_a_late_line() {
    let counts = |input| correlation(&format!("type: event_count, rules: [{input}], condition: {{gte: 2}}"));
    for rules in [
        counts("burst") + &inner("burst", "a", "gte: 3"),
        counts("burst") + &inner("burst", "a", "eq: 3"),
        counts("between") + &inner("between", "burst", "gte: 1") + &inner("burst", "a", "gte: 3"),
        correlation("type: temporal, rules: [burst, b]") + &inner("burst", "a", "gte: 3"),
    ] {
        for fault in ["none", "restart", "lost windows"] {
            let slow = [("ann", "x", 0), ("bob", "z", 1), ("cy", "x", 20), ("di", "x", 0)];
            let slow = slow.map(|(user, host, second)| from(user, host, &[second])).concat();
            let end = |user| from(user, "y", &[40, 41, 42]) + &b(user, 45);
            let old = ["ann", "di"].map(|user| from(user, "x", &[1, 2])).concat()
                + &["bob", "cy"].map(|user| from(user, "x", &[0, 1, 2])).concat()
                + &["ann", "bob", "cy"].map(end).concat();
            let mut rig = with_history(&rules, &slow, &old).await;
            assert_eq!(rig.outcome().await, ["ann 2h", "bob 2h", "cy 2h"], "{rules}");
            notify(&rig).await;
            assert_eq!(delivered(&rig).await, ["ann 2"], "{rules}");
            rig.suffer(fault).await;
            rig.land_as(&end("di"), true).await;
            assert_eq!(rig.outcome().await, ["ann 2h", "bob 2h", "cy 2h", "di 2h"], "{fault}: {rules}");
            assert_eq!(delivered(&rig).await, ["ann 2", "di 2"], "{fault}: {rules}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_line_with_two_readings_pages_only_for_the_windows_that_counted_it() {
    let old = a("ann", [0, 2]) + &a("bob", [0, 2]) + &a("relay", [0, 2]);
    let rig = with_history(&count("< 9"), &relayed("ann", 1, 1), &old).await;
    assert_eq!(rig.outcome().await, ["ann 2h", "ann 3h", "bob 2h", "relay 2h", "relay 3h"]);
    notify(&rig).await;
    assert_eq!(delivered(&rig).await, ["ann 3", "relay 3"]);
}
