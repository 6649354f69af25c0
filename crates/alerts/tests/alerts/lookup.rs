//! Finding an alert by the ID that a message gave.

use std::collections::BTreeSet;

use futures::StreamExt;
use spoor_alerts::{AlertFilter, AlertsError, DestinationKind, ListedAlert};
use spoor_model::ObjectKind;
use spoor_store::testing::Faults;
use tokio::time::Instant;

use crate::fixture::{Cluster, Node, lines, seconds, word_rule};
use crate::lies::batch_of;

const UNKNOWN: &str = "0123456789abcdef0123456789abcdef";

async fn find(node: &Node, id: &str) -> Option<ListedAlert> {
    node.alerts.find(id, AlertFilter::default()).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn each_id_and_each_range_of_a_storms_messages_gives_its_alerts() {
    let cluster = Cluster::new(1);
    let (node, other) = (cluster.start("a").await, cluster.start("b").await);
    node.add_rules([word_rule("evil"), word_rule("number")]).await;
    node.add_destination("hook", DestinationKind::Webhook).await;
    for file in 0..4 {
        node.land(&format!("{file}.log"), &lines("evil", 1_300)).await;
    }
    node.drained("hook").await;
    // Before the index has them, and after.
    for _ in 0..2 {
        for message in cluster.receiver.requests("hook") {
            let data = &message.body["data"];
            let ids: Vec<String> = serde_json::from_value(data["ids"].clone()).unwrap();
            let named =
                ["rule", "historical", "min_level", "range"].map(|key| (key.into(), data[key].clone()));
            let listed = other
                .list(
                    serde_json::from_value(named.into_iter().collect::<serde_json::Map<_, _>>().into())
                        .unwrap(),
                )
                .await;
            assert_eq!(Vec::from_iter(listed.iter().map(|it| it.id.clone())), ids);
            for alert in listed.iter().step_by(133) {
                assert_eq!(find(&other, &alert.id).await.unwrap().cursor, alert.cursor);
            }
        }
        assert_eq!(find(&other, UNKNOWN).await, None);
        seconds(30.0).await;
    }
    assert!(matches!(node.alerts.find("12", AlertFilter::default()).await, Err(AlertsError::Invalid(_))));
}

#[tokio::test(start_paused = true)]
async fn an_old_alert_is_found_as_quickly_among_many_as_among_few() {
    let mut cluster = Cluster::new(2);
    cluster.faults = Faults::s3();
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    for file in 0..1_500 {
        node.land(&format!("{file}.log"), &lines("evil", 3)).await;
    }
    seconds(30.0).await;
    let (all, started) = (node.list(AlertFilter::default()).await, Instant::now());
    for alert in all.iter().step_by(225) {
        assert_eq!(find(&node, &alert.id).await.as_ref(), Some(alert));
    }
    assert_eq!(find(&node, UNKNOWN).await, None);
    // Reading every batch once takes longer than all of these.
    let (lookups, started) = (started.elapsed() / 21, Instant::now());
    node.list(AlertFilter::default()).await;
    println!("a lookup took {lookups:?}, and a listing {:?}", started.elapsed());
    assert!(lookups.as_secs_f64() < 0.6, "{lookups:?}");
    assert!(node.catalog.latest().register("alert-ids").unwrap().blobs.len() <= 8);
}

#[tokio::test(start_paused = true)]
async fn a_filter_hides_the_alerts_of_other_sources() {
    let node = Cluster::new(3).start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.land_in("other", "a.log", "evil\n", false).await;
    let id = node.all_ids().await.pop_first().unwrap();
    for _ in 0..2 {
        for (source, is_found) in [("logs", false), ("other", true)] {
            let filter = AlertFilter { sources: Some(vec![source.into()]), ..Default::default() };
            assert_eq!(node.alerts.find(&id, filter).await.unwrap().is_some(), is_found);
        }
        seconds(30.0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_index_hides_no_alert_and_is_made_again() {
    for damage in crate::damage::DAMAGES {
        let cluster = Cluster::new(4);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil")]).await;
        node.land("a.log", &lines("evil", 1_000)).await;
        seconds(30.0).await;
        let runs = || node.catalog.latest().register("alert-ids").unwrap().blobs.clone();
        let damaged = runs()[0];
        cluster.damage(&damaged.key(ObjectKind::Blob), damage).await;
        assert!(find(&node, node.all_ids().await.first().unwrap()).await.is_some());
        seconds(30.0).await;
        assert!(runs().len() == 1 && runs()[0] != damaged);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_alert_is_not_called_unknown_and_its_stand_in_leads_to_it_later() {
    let cluster = Cluster::new(5);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    // Too many for the catalog to keep their IDs, and the object that does is lost.
    node.land("a.log", &lines("evil", 1_025)).await;
    let ids = cluster.bucket.list(Some(&"traces".into())).next().await.unwrap().unwrap();
    cluster.damage(ids.location.as_ref(), |_| None).await;
    let (real, batch) = (node.list(AlertFilter::default()).await, batch_of(&node, "a.log").await);
    let meanwhile = async {
        seconds(1.0).await;
        let stand_ins = node.list(AlertFilter { no_wait: true, ..Default::default() }).await;
        for _ in 0..2 {
            let outcome = node.alerts.find(&real[1].id, AlertFilter::default()).await;
            assert!(matches!(outcome, Err(AlertsError::Unavailable(_))), "{outcome:?}");
            assert!(find(&node, &stand_ins[1].id).await.unwrap().unreadable);
            seconds(25.0).await;
        }
        stand_ins
    };
    let ((), stand_ins) = tokio::join!(cluster.lie_about(&batch, None, 60.0), meanwhile);
    assert_eq!(BTreeSet::from_iter(stand_ins.iter().chain(&real).map(|it| &it.id)).len(), 2 * 1_025);
    for _ in 0..2 {
        for id in [&stand_ins[1].id, &real[1].id] {
            assert_eq!(find(&node, id).await.as_ref(), Some(&real[1]));
        }
        seconds(30.0).await;
    }
}
