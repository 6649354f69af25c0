//! A store or a clock that is wrong for a while changes nothing.

use std::collections::BTreeSet;

use spoor_alerts::{AlertFilter, DeliveryState, DestinationKind};
use spoor_model::ObjectKind;

use crate::counting::{RULE, failure};
use crate::fixture::{Cluster, Node, lines, seconds, word_rule};

pub async fn batch_of(node: &Node, file: &str) -> String {
    let source = node.catalog.latest().source_named("logs").unwrap().source.id;
    let entry = node.catalog.confirmed_ledger().await.unwrap().file(source, file).await.unwrap();
    entry.unwrap().alerts[0].key(ObjectKind::Alerts)
}

/// Those that came in other messages than of stand-ins.
fn real_ids(cluster: &Cluster, name: &str) -> BTreeSet<String> {
    let requests = cluster.receiver.requests(name);
    let real =
        requests.iter().map(|it| &it.body["data"]).filter(|data| data["alerts"][0]["unreadable"] != true);
    real.flat_map(|data| data["ids"].as_array().unwrap()).map(|id| id.as_str().unwrap().to_owned()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_seems_lost_for_half_a_minute_is_delivered_listed_and_counted() {
    for lie in [None, Some("<html>Down for maintenance</html>".repeat(100))] {
        let cluster = Cluster::new(1);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil"), RULE.to_owned()]).await;
        node.add_destination("hook", DestinationKind::Webhook).await;
        node.alerts.stop().await;
        node.land("a.log", &("evil\n".to_owned() + &failure("ann", 1).repeat(3))).await;
        let (batch, duties) = (batch_of(&node, "a.log").await, cluster.double(&node));
        let filter = AlertFilter { rule: Some("evil".into()), ..Default::default() };
        let ((), listed) = tokio::join!(biased; cluster.lie_about(&batch, lie, 30.0), node.list(filter));
        seconds(60.0).await;
        let recorded = node.all_ids().await;
        assert!(
            recorded.len() == 2 && recorded.contains(&listed[0].id) && !listed[0].unreadable,
            "{recorded:?} {listed:?}"
        );
        assert_eq!(recorded, real_ids(&cluster, "hook"));
        assert!(
            cluster
                .receiver
                .requests("hook")
                .iter()
                .all(|it| it.body["data"]["alerts"][0]["unreadable"] != true)
        );
        assert_eq!(duties.status().await.unwrap().counting.last_loss, None);
    }
}

#[tokio::test(start_paused = true)]
async fn many_lost_batches_are_not_waited_for_one_by_one() {
    let cluster = Cluster::new(2);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    for file in (0..400).map(|number| format!("{number}.log")) {
        node.land(&file, "evil").await;
        cluster.damage(&batch_of(&node, &file).await, |_| None).await;
    }
    let started = tokio::time::Instant::now();
    assert_eq!(node.all_ids().await.len(), 400);
    assert!(started.elapsed().as_secs() < 90, "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn rules_that_were_replaced_while_a_node_read_them_are_not_called_lost() {
    let cluster = Cluster::new(3);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("one")]).await;
    let stale = node.catalog.confirmed().await.unwrap();
    node.add_rules([word_rule("two")]).await;
    for blob in &stale.register("rules").unwrap().blobs {
        cluster.damage(&blob.key(ObjectKind::Blob), |_| None).await;
    }
    let slow = cluster.double(&node);
    assert_eq!(slow.rules().for_snapshot(&stale).await.unwrap().rules().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_seems_lost_for_a_minute_is_delivered() {
    let cluster = Cluster::new(4);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.add_destination("hook", DestinationKind::Webhook).await;
    node.alerts.stop().await;
    node.land("a.log", "evil\n").await;
    let (recorded, batch) = (node.all_ids().await, batch_of(&node, "a.log").await);
    let _duties = cluster.double(&node);
    cluster.lie_about(&batch, None, 60.0).await;
    seconds(600.0).await;
    let delivered = real_ids(&cluster, "hook");
    assert!(recorded.iter().all(|id| delivered.contains(id)), "{recorded:?} {delivered:?}");
}

#[tokio::test(start_paused = true)]
async fn a_brief_lie_is_not_believed_during_a_mass_loss() {
    let mut is_listed = Vec::new();
    for lost in [1, 8] {
        let cluster = Cluster::new(5);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil"), word_rule("sound")]).await;
        node.alerts.stop().await;
        for file in (0..lost).map(|number| format!("{number}.log")) {
            node.land(&file, "evil").await;
            cluster.damage(&batch_of(&node, &file).await, |_| None).await;
        }
        assert_eq!(node.all_ids().await.len(), lost);
        node.land("sound.log", "sound").await;
        let batch = batch_of(&node, "sound.log").await;
        let filter = AlertFilter { rule: Some("sound".into()), ..Default::default() };
        let ((), listed) = tokio::join!(biased; cluster.lie_about(&batch, None, 5.0), node.list(filter));
        is_listed.push(listed.iter().any(|alert| alert.raw == "sound"));
    }
    assert_eq!(is_listed, [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn batches_that_come_back_after_days_are_delivered_by_the_next_owner() {
    for kind in [DestinationKind::Webhook, DestinationKind::Slack, DestinationKind::Pagerduty] {
        let cluster = Cluster::with_one_clock(6);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil")]).await;
        node.add_destination("soc", kind).await;
        node.keep_alerts_for(Some(1)).await;
        node.alerts.stop().await;
        let mut lies = Vec::new();
        for number in 0..150 {
            let file = format!("{number}.log");
            node.land(&file, &lines("evil", if number == 5 { 900 } else { 3 })).await;
            if number != 149 {
                lies.push(batch_of(&node, &file).await);
            }
        }
        let recorded = node.all_ids().await;
        let meanwhile = async {
            seconds(1.0).await;
            let duties = cluster.double(&node);
            seconds(200.0).await;
            let status = node.status_of("soc").await;
            assert_eq!((status.backlog, status.delivered, status.unreadable), (0, 3, 1_344), "{kind:?}");
            assert!(cluster.receiver.requests("soc").len() < 10);
            duties.abort();
            cluster.skip_ahead(3.0 * 86_400.0);
            let next_owner = cluster.double(&node);
            seconds(700.0).await;
            let listed = node.list(AlertFilter { no_wait: true, ..Default::default() }).await;
            assert_eq!(
                listed.iter().filter(|it| it.delivery["soc"] == DeliveryState::Pending).count(),
                1_344
            );
            next_owner
        };
        let lies =
            futures::future::join_all(lies.iter().map(|batch| cluster.lie_about(batch, None, 1_000.0)));
        let _duties = tokio::join!(lies, meanwhile);
        seconds(20.0).await;
        let status = node.drained("soc").await;
        assert_eq!((status.delivered, status.unreadable), (1_347, 0), "{kind:?}");
        let requests = cluster.receiver.requests("soc");
        assert!(requests.len() < 20, "{kind:?} got {} messages", requests.len());
        assert!(requests.last().unwrap().body.to_string().contains("evil number"));
        if kind == DestinationKind::Webhook {
            assert!(recorded.is_subset(&real_ids(&cluster, "soc")));
        }
    }
}
