//! Old alerts go only when asked, and only once nothing waits for them. Time is simulated.

use spoor_alerts::AlertFilter;
use spoor_alerts::DestinationKind::Webhook;
use spoor_catalog::{Command, RegisterUpdate, RetentionClock};
use spoor_model::{ObjectKind, Timestamp};

use crate::fixture::{Cluster, Node, seconds, word_rule};

const DAY: f64 = 86_400.0;
const HOUR: f64 = 3_600.0;

impl Node {
    /// As if the retention clock, which upkeep runs, followed each step of the real ones at once.
    pub async fn keep_alerts_for(&self, days: Option<u32>) {
        set_retention_clock(self, Timestamp::MAX).await;
        self.alerts.set_retention_days(days).await.unwrap();
    }
}

async fn set_retention_clock(node: &Node, time: Timestamp) {
    let version = node.catalog.latest().register(RetentionClock::REGISTER).map(|it| it.version);
    let clock = serde_json::to_vec(&RetentionClock::at(time)).unwrap();
    let registers = vec![RegisterUpdate::set(RetentionClock::REGISTER, version, clock)];
    node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
}

async fn files_listed(node: &Node) -> Vec<String> {
    let oldest_first = node.list(AlertFilter::default()).await;
    let mut newest_first = node.list(AlertFilter { newest_first: true, ..Default::default() }).await;
    newest_first.reverse();
    assert_eq!(oldest_first, newest_first);
    oldest_first.into_iter().map(|alert| alert.file).collect()
}

async fn is_collectable(node: &Node, source: &str, key: &str) -> bool {
    node.catalog.commit(Command::FenceUploads { born_before: u64::MAX }).await.unwrap();
    let ledger = node.catalog.ledger();
    let source = ledger.snapshot().source_named(source).unwrap().source.id;
    let objects = ledger.file(source, key).await.unwrap().unwrap().alerts;
    ledger.orphans(ObjectKind::Alerts, &objects).await.unwrap() == objects
}

#[tokio::test(start_paused = true)]
async fn only_old_alerts_that_every_destination_has_had_expire() {
    let cluster = Cluster::with_one_clock(1);
    let node = cluster.start("a").await;
    node.add_rules(["fine", "refused"].map(word_rule)).await;
    node.add_destination("hook", Webhook).await;
    cluster.receiver.fail_if(|request| request.body["data"]["rule"] == "refused");
    node.land("delivered", "fine").await;
    node.land("pending", "refused").await;
    node.land_in("logs", "withheld", "fine", true).await;
    node.land("also delivered", "fine").await;
    cluster.skip_ahead(2.0 * DAY);
    node.land("young", "fine").await;
    seconds(HOUR).await;
    assert_eq!(files_listed(&node).await.len(), 5, "the default is for ever");

    node.keep_alerts_for(Some(1)).await;
    seconds(HOUR).await;
    assert_eq!(files_listed(&node).await, ["pending", "withheld", "young"]);
    assert!(
        is_collectable(&node, "logs", "delivered").await && !is_collectable(&node, "logs", "pending").await
    );

    cluster.receiver.fail_if(|_| false);
    assert_eq!(node.alerts.replay("hook", None).await, Ok(1));
    assert_eq!(node.drained("hook").await.delivered, 5);
    seconds(HOUR).await;
    assert_eq!(files_listed(&node).await, ["young"]);
}

#[tokio::test(start_paused = true)]
async fn an_expired_match_is_told_from_a_new_one_of_its_rule() {
    use object_store::ObjectStoreExt;

    let cluster = Cluster::with_one_clock(1);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.land("a.log", "evil old\nevil old\n").await;
    cluster.skip_ahead(2.0 * DAY);
    node.keep_alerts_for(Some(1)).await;
    seconds(HOUR).await;
    assert!(is_collectable(&node, "logs", "a.log").await);
    let ledger = node.catalog.ledger();
    let source = ledger.snapshot().source_named("logs").unwrap().source.id;
    let batch = ledger.file(source, "a.log").await.unwrap().unwrap().alerts[0];
    cluster.bucket.delete(&batch.key(ObjectKind::Alerts).into()).await.unwrap();

    let (source, names, batches) = ("logs".into(), ["a.log".into()].into(), [batch].into());
    let lineage = spoor_alerts::Lineage { source, names, batches, is_reframed: true, ..Default::default() };
    let recorded = node.alerts.rules().recorded(&[lineage], |_| vec![]).await.unwrap().remove(0);
    assert!(!recorded.is_incomplete && recorded.as_recorded("evil", "evil new").is_none());
    let old = recorded.as_recorded("evil", "evil old").unwrap();
    let new = recorded.as_reframed("evil", "evil new").unwrap();
    assert_eq!(recorded.unfounded(vec![(old, 1), (old, 2), (old, 3)], &Default::default()), [(old, 3)]);
    assert_eq!(recorded.unfounded(vec![(old, 1), (old, 2), (new, 3)], &Default::default()), [(new, 3)]);
    assert_eq!(
        recorded.unfounded(vec![(new, 1)], &Default::default()),
        [],
        "it may be the old match, cut otherwise"
    );
}

#[tokio::test(start_paused = true)]
async fn a_local_log_does_not_alert_again_once_its_alerts_have_expired() {
    let cluster = Cluster::with_one_clock(2);
    let node = cluster.start("a").await;
    let (name, url, settings) = ("local".into(), "/var/log".into(), Default::default());
    node.catalog.commit(Command::AddSource { name, url, added_at: Timestamp(0), settings }).await.unwrap();
    node.add_rules([word_rule("evil")]).await;
    node.keep_alerts_for(Some(1)).await;
    node.land_in("local", "syslog", "evil\n", false).await;
    cluster.skip_ahead(2.0 * DAY);
    seconds(HOUR).await;
    assert!(files_listed(&node).await.is_empty() && is_collectable(&node, "local", "syslog").await);
    let source = node.catalog.latest().source_named("local").unwrap().source.id;
    let batch = node.catalog.ledger().file(source, "syslog").await.unwrap().unwrap().alerts[0];
    cluster.damage(&batch.key(ObjectKind::Alerts), |_| None).await;
    node.land_in("local", "syslog", "evil\nevil again\n", false).await;
    assert_eq!(files_listed(&node).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_clock_is_centuries_ahead_expires_nothing() {
    let cluster = Cluster::new(3);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.keep_alerts_for(Some(50 * 365)).await;
    node.land("a.log", "evil").await;
    cluster.skip_ahead(200.0 * 365.0 * DAY);
    seconds(HOUR).await;
    assert_eq!(files_listed(&node).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn alerts_recorded_by_a_slow_clock_are_as_old_as_the_store_says() {
    // The nodes' clock starts months behind the machine's, by which this store goes.
    let cluster = Cluster::new(4);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.keep_alerts_for(Some(1)).await;
    node.land("a.log", "evil").await;
    cluster.skip_ahead(2.0 * DAY);
    seconds(HOUR).await;
    assert_eq!(files_listed(&node).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_node_and_store_share_expires_nothing_by_jumping_for_half_a_minute() {
    let cluster = Cluster::with_one_clock(5);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.alerts.set_retention_days(Some(1)).await.unwrap();
    node.land("a.log", "evil").await;
    // The jumps come at every point of the time between two rounds.
    for _ in 0..50 {
        seconds(585.0).await;
        cluster.skip_ahead(365.0 * DAY);
        seconds(30.0).await;
        cluster.put_clock_right();
    }
    assert_eq!(files_listed(&node).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_node_and_store_share_expires_nothing_until_the_retention_clock_has_followed_it() {
    let cluster = Cluster::with_one_clock(6);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.keep_alerts_for(Some(90)).await;
    node.land("a.log", "evil").await;
    set_retention_clock(&node, node.environment.now()).await;
    cluster.skip_ahead(365.0 * DAY);
    seconds(HOUR).await;
    assert_eq!(files_listed(&node).await.len(), 1);
    set_retention_clock(&node, node.environment.now()).await;
    seconds(HOUR).await;
    assert_eq!(files_listed(&node).await.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn an_alert_from_a_fast_clock_keeps_no_later_one_from_expiring() {
    let cluster = Cluster::with_one_clock(7);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.keep_alerts_for(Some(1)).await;
    cluster.skip_ahead(365.0 * DAY);
    node.land("misdated", "evil").await;
    cluster.put_clock_right();
    node.land("old", "evil").await;
    cluster.skip_ahead(2.0 * DAY);
    node.land("young", "evil").await;
    seconds(HOUR).await;
    assert_eq!(files_listed(&node).await, ["misdated", "young"]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_index_does_not_restart_the_retention_of_alerts() {
    let mut cluster = Cluster::with_one_clock(8);
    let clock = spoor_model::Environment::seeded(8, cluster.clock.clone());
    cluster.config.store_clock = std::sync::Arc::new(move || Some(clock.now()));
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.land("a.log", "evil").await;
    cluster.skip_ahead(40.0 * DAY);
    let source = node.catalog.latest().source_named("logs").unwrap().source.id;
    let object = node.catalog.ledger().file(source, "a.log").await.unwrap().unwrap().alerts[0];
    cluster.damage(&object.key(ObjectKind::Alerts), Some).await;
    node.keep_alerts_for(Some(30)).await;
    seconds(HOUR).await;
    assert_eq!(files_listed(&node).await.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_text_of_a_directorys_alerts_expires_too() {
    let cluster = Cluster::with_one_clock(9);
    let node = cluster.start("a").await;
    let (name, url, settings) = ("local".into(), "/var/log".into(), Default::default());
    node.catalog.commit(Command::AddSource { name, url, added_at: Timestamp(0), settings }).await.unwrap();
    node.add_rules([word_rule("evil")]).await;
    for key in ["a.log", "b.log"] {
        node.land_in("local", key, "evil", false).await;
    }
    // As format 4 left the first.
    let batches = vec![spoor_catalog::ExpiredBatch { position: 1, keep_object: true }];
    node.catalog
        .commit(Command::ExpireAlerts { register: RegisterUpdate::set("any", None, ""), batches })
        .await
        .unwrap();
    cluster.skip_ahead(2.0 * DAY);
    node.keep_alerts_for(Some(1)).await;
    seconds(HOUR).await;
    for key in ["a.log", "b.log"] {
        assert!(is_collectable(&node, "local", key).await, "{key}");
        let ledger = node.catalog.ledger();
        let source = ledger.snapshot().source_named("local").unwrap().source.id;
        let batch = ledger.file(source, key).await.unwrap().unwrap().alerts[0];
        assert!(ledger.alert_traces(batch).await.unwrap().is_some());
    }
}
