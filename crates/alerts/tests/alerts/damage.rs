//! A damaged object is reported, and holds up nothing else.

use spoor_alerts::{AlertFilter, DestinationKind};
use spoor_model::ObjectKind;

use crate::counting::{RULE, failure};
use crate::fixture::{Cluster, Node, seconds, word_rule};

type Damage = fn(Vec<u8>) -> Option<Vec<u8>>;

const DAMAGES: [Damage; 3] = [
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
            assert_eq!((status.delivered, status.last_error), (4, None));
        }
        assert_eq!(node.all_ids().await, cluster.receiver.ids("hook").into_iter().collect());
        let alerts = node.list(AlertFilter { rule: Some("evil".into()), ..Default::default() }).await;
        let titles: Vec<_> = alerts.iter().map(|alert| alert.title.as_str()).collect();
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
    }
}
