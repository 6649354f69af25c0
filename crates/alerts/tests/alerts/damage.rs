//! A damaged object is reported, and holds up nothing else.

use spoor_alerts::{AlertFilter, DestinationKind, RuleFile};
use spoor_model::ObjectKind;

use crate::counting::{RULE, failure};
use crate::fixture::{Cluster, Node, seconds, word_rule};

type Damage = fn(Vec<u8>) -> Option<Vec<u8>>;

pub const DAMAGES: [Damage; 3] = [
    |_| None,
    |bytes| Some(bytes[..3].to_vec()),
    |bytes| Some(bytes.into_iter().map(|it| it | 0x80).collect()),
];

async fn alerting_users(node: &Node) -> Vec<String> {
    let alerts = node.list(AlertFilter { rule: Some("guessing".into()), ..Default::default() }).await;
    alerts.into_iter().map(|alert| alert.window.unwrap().group.remove(0).1).collect()
}

#[tokio::test(start_paused = true)]
async fn a_damaged_batch_blocks_no_delivery_count_listing_or_file() {
    for damage in DAMAGES {
        let cluster = Cluster::new(1);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil"), RULE.to_owned()]).await;
        node.add_destination("hook", DestinationKind::Webhook).await;
        node.add_destination("chat", DestinationKind::Slack).await;
        node.alerts.stop().await;
        let text = "evil one\nevil two\n".to_owned() + &failure("ann", 1);
        node.land("a.log", &text).await;
        let source = node.catalog.latest().source_named("logs").unwrap().source.id;
        let entry = node.catalog.confirmed_ledger().await.unwrap().file(source, "a.log").await.unwrap();
        cluster.damage(&entry.unwrap().alerts[0].key(ObjectKind::Alerts), damage).await;
        node.land("b.log", &("evil three\n".to_owned() + &failure("bob", 1).repeat(3))).await;

        let duties = cluster.double(&node);
        seconds(60.0).await;
        for name in ["hook", "chat"] {
            let status = node.drained(name).await;
            assert_eq!((status.delivered, status.unreadable, status.last_error), (2, 2, None));
        }
        assert_eq!(node.all_ids().await, cluster.receiver.ids("hook").into_iter().collect());
        let alerts = node.list(AlertFilter { rule: Some("evil".into()), ..Default::default() }).await;
        let titles: Vec<_> = alerts.iter().map(|alert| &*alert.title).collect();
        assert_eq!(titles, ["Evidence lost: Saw evil", "Evidence lost: Saw evil", "Saw evil"]);
        assert!(alerts[0].raw.contains("damaged") && alerts[0].source == "logs", "{:?}", alerts[0]);
        assert_eq!(alerting_users(&node).await, ["bob"]);
        let counting = duties.status().await.unwrap().counting;
        assert!(counting.last_error.is_none() && counting.last_loss.unwrap().message.contains("1 matches"));

        node.land("a.log", &(text + "evil four\n")).await;
        assert!(node.list(AlertFilter::default()).await.iter().any(|alert| alert.raw == "evil four"));
    }
}

#[tokio::test(start_paused = true)]
async fn counting_starts_afresh_if_its_windows_are_damaged() {
    for damage in DAMAGES {
        let cluster = Cluster::new(2);
        let node = cluster.start("a").await;
        node.add_rules([RULE.to_owned()]).await;
        node.land("a.log", &failure("ann", 1)).await;
        seconds(30.0).await;
        node.alerts.stop().await;
        let windows = node.catalog.confirmed().await.unwrap().register("counting").unwrap().blobs[0];
        cluster.damage(&windows.key(ObjectKind::Blob), damage).await;

        let duties = cluster.double(&node);
        node.land("b.log", &failure("bob", 1).repeat(3)).await;
        seconds(30.0).await;
        assert_eq!(alerting_users(&node).await, ["bob"]);
        assert!(duties.status().await.unwrap().counting.last_loss.unwrap().message.contains("open windows"));

        // Her first match was in the lost windows.
        node.land("c.log", &failure("ann", 2).repeat(2)).await;
        seconds(5.0).await;
        assert_eq!(alerting_users(&node).await, ["bob", "ann"]);
    }
}

async fn damage_rules(cluster: &Cluster, node: &Node, copies: usize, damage: Damage) {
    for blob in &node.catalog.confirmed().await.unwrap().register("rules").unwrap().blobs[..copies] {
        cluster.damage(&blob.key(ObjectKind::Blob), damage).await;
    }
}

async fn restart(cluster: &Cluster, node: Node) -> Node {
    cluster.kill(&node);
    cluster.start(&node.catalog.me().address).await
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_of_the_rules_is_made_anew_from_the_other() {
    let cluster = Cluster::new(3);
    let mut node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    for damage in DAMAGES {
        damage_rules(&cluster, &node, 1, damage).await;
        node = restart(&cluster, node).await;
        assert_eq!(node.alerts.rules().list().await.unwrap().len(), 1);
        seconds(10.0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn any_node_that_remembers_the_rules_stores_them_again() {
    for (remembers, other) in [("a", "b"), ("b", "a")] {
        let cluster = Cluster::new(4);
        let node = cluster.start(remembers).await;
        node.add_rules([word_rule("evil")]).await;
        damage_rules(&cluster, &node, 2, DAMAGES[0]).await;
        let other = cluster.start(other).await;
        seconds(70.0).await;
        assert_eq!((other.alerts.rules().list().await.unwrap().len(), other.alerts.lost_rules()), (1, None));
    }
}

#[tokio::test(start_paused = true)]
async fn rules_that_are_lost_are_reported_and_replaced_only_on_request() {
    for damage in DAMAGES {
        let cluster = Cluster::new(5);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil")]).await;
        damage_rules(&cluster, &node, 2, damage).await;
        let node = restart(&cluster, node).await;
        seconds(10.0).await;
        assert!(node.alerts.lost_rules().unwrap().to_string().contains("blobs/"));
        let (book, files) =
            (node.alerts.rules(), vec![RuleFile { name: "a".into(), text: word_rule("new") }]);
        assert!(book.for_snapshot(&node.catalog.latest()).await.is_err(), "indexing must wait");
        assert!(book.add(files.clone()).await.is_err());

        book.save(files, spoor_alerts::Saving { replace_lost: true, ..Default::default() }).await.unwrap();
        node.land("a.log", "new\n").await;
        assert_eq!((node.all_ids().await.len(), node.alerts.lost_rules()), (1, None));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stand_in_has_its_alert_s_id_also_if_the_store_s_clock_dated_it() {
    let mut cluster = Cluster::new(1);
    cluster.config.store_clock =
        std::sync::Arc::new(|| Some(spoor_model::Timestamp::from_seconds(1_780_000_000)));
    let node = cluster.start("a").await;
    node.add_rules(["id: evil\nquery: evil".to_owned()]).await;
    node.land("a.log", "evil\n").await;
    let ids = node.all_ids().await;
    let batch = futures::StreamExt::next(&mut node.catalog.ledger().alert_batches(0)).await.unwrap().unwrap();
    cluster.damage(&batch.meta.object.key(spoor_model::ObjectKind::Alerts), |_| None).await;
    assert_eq!(node.all_ids().await, ids);
}
