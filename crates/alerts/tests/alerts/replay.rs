//! Alerts that were recorded before their destination was added.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use spoor_alerts::DestinationKind::{Slack, Webhook};
use spoor_alerts::{AlertFilter, DeliveryState};
use spoor_store::testing::Faults;
use tokio::time::timeout;

use crate::fixture::{Cluster, lines, seconds, word_rule};

/// Some twenty requests to the slow store.
const SOON: Duration = Duration::from_secs(20);

#[tokio::test(start_paused = true)]
async fn a_replay_sends_each_earlier_alert_once_while_new_ones_keep_coming() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    node.add_rules(["red", "blue"].map(word_rule)).await;
    node.land("1.log", &(lines("red", 500) + "blue\n")).await;
    node.land("2.log", "red\nblue\n").await;
    node.add_destination("hook", Webhook).await;
    node.add_destination("chat", Slack).await;
    let flow = async {
        for file in 0..30 {
            node.land(&format!("new{file}.log"), "red").await;
        }
    };
    let replays = async {
        seconds(2.0).await;
        for (rule, count) in [(Some("blue"), 2), (Some("blue"), 0), (None, 501), (None, 0)] {
            assert_eq!(node.alerts.replay("hook", rule).await, Ok(count));
        }
    };
    tokio::join!(flow, replays);
    assert_eq!(node.drained("hook").await.delivered, 533);
    assert_eq!(BTreeSet::from_iter(cluster.receiver.ids("hook")), node.all_ids().await);
    let first = node.list(AlertFilter::default()).await.remove(0);
    assert_eq!(first.delivery, [("hook".into(), DeliveryState::Delivered)].into());
    assert_eq!(node.alerts.replay("chat", None).await, Ok(503));
    assert_eq!(node.drained("chat").await.delivered, 533);
}

#[tokio::test(start_paused = true)]
async fn earlier_alerts_expire_unless_a_replay_has_asked_for_them() {
    let cluster = Cluster::with_one_clock(2);
    let node = cluster.start("a").await;
    node.add_rules(["red", "blue"].map(word_rule)).await;
    node.land("red.log", "red").await;
    node.land("blue.log", "blue").await;
    node.add_destination("hook", Webhook).await;
    cluster.receiver.fail_if(|_| true);
    assert_eq!(node.alerts.replay("hook", Some("red")).await, Ok(1));
    cluster.skip_ahead(2.0 * 86_400.0);
    node.keep_alerts_for(Some(1)).await;
    seconds(3_600.0).await;
    cluster.receiver.fail_if(|_| false);
    let kept = node.all_ids().await;
    assert_eq!((kept.len(), node.drained("hook").await.delivered), (1, 1));
    assert_eq!(BTreeSet::from_iter(cluster.receiver.ids("hook")), kept);
}

#[tokio::test(start_paused = true)]
async fn a_replay_and_a_removal_get_past_the_saves_of_busy_delivery_on_a_slow_store() {
    for seed in 0..12 {
        let cluster = Cluster::new(seed);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("red")]).await;
        node.land("old.log", "red\n").await;
        node.add_destination("hook", Webhook).await;
        // Each failure is a reason to save.
        cluster.receiver.fail_if(|_| true);
        let latency = Duration::from_millis(700);
        node.store.set_faults(Faults {
            read_latency: latency / 4,
            write_latency: latency,
            ..Faults::default()
        });
        let flow = |first| {
            let node = &node;
            async move {
                for file in (first..).step_by(8) {
                    node.land(&format!("{file}.log"), "red\n").await;
                }
            }
        };
        let changes = async {
            seconds(10.0).await;
            assert_eq!(timeout(SOON, node.alerts.replay("hook", None)).await, Ok(Ok(1)), "seed {seed}");
            seconds(30.0).await;
            timeout(SOON, node.alerts.remove_destination("hook")).await.unwrap().unwrap();
        };
        tokio::select! { _ = join_all((0..8).map(flow)) => {}, () = changes => {} }
    }
}
