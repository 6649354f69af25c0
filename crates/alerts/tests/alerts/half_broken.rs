//! A node that cannot do an alerting duty hands it on.

use std::sync::Arc;
use std::time::Duration;

use spoor_alerts::{DestinationKind, Outcome};
use spoor_model::ObjectKind;
use spoor_store::testing::{Broken, Faults, Verb};

use crate::counting::{RULE, failure};
use crate::fixture::{Cluster, Receiver, seconds, word_rule};

#[tokio::test(start_paused = true)]
async fn others_count_and_deliver_for_a_node_that_cannot_reach_some_objects() {
    let faults = [
        ("counting", Verb::Put, "blobs/"),
        ("counting", Verb::Get, "alerts/"),
        ("destinations/hook", Verb::Get, "alerts/"),
    ];
    let hangs = Duration::from_secs(30);
    for ((duty, verb, keys), after) in faults.into_iter().flat_map(|it| [(it, Duration::ZERO), (it, hangs)]) {
        let cluster = Cluster::new(1);
        let mut nodes = vec![cluster.start("a").await, cluster.start("b").await, cluster.start("c").await];
        nodes[0].add_rules([RULE.to_owned()]).await;
        nodes[0].add_destination("hook", DestinationKind::Webhook).await;
        seconds(5.0).await;
        let unable = nodes.remove(nodes.iter().position(|node| node.catalog.owns(duty)).unwrap());
        let broken = Some(Broken { verb, keys, after });
        unable.store.set_faults(Faults { broken, ..Faults::s3() });

        nodes[0].land("a.json", &(1..=3).map(|second| failure("ann", second)).collect::<String>()).await;
        seconds(120.0).await;
        assert_eq!(cluster.receiver.ids("hook").len(), 1, "{duty} {verb:?} {after:?}");
        let declined = nodes[0].catalog.declined();
        assert!(
            declined.iter().any(|it| it.duty == duty && it.node == unable.catalog.me().address),
            "{duty} {verb:?} {declined:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn two_hitches_with_work_between_them_move_no_duty() {
    let cluster = Cluster::new(2);
    let nodes = [cluster.start("a").await, cluster.start("b").await, cluster.start("c").await];
    nodes[0].add_rules([RULE.to_owned()]).await;
    nodes[0].add_destination("hook", DestinationKind::Webhook).await;
    seconds(5.0).await;
    for (duty, verb, keys) in [("counting", Verb::Put, "blobs/"), ("destinations/hook", Verb::Get, "alerts/")]
    {
        let owner = nodes.iter().find(|node| node.catalog.owns(duty)).unwrap();
        for hitch in 0..2 {
            let (user, sent) = (format!("{verb:?}{hitch}"), cluster.receiver.ids("hook").len());
            let broken = Some(Broken { verb, keys, after: Duration::from_secs(23) });
            owner.store.set_faults(Faults { broken, ..Faults::s3() });
            let log: String = (1..=3).map(|second| failure(&user, second)).collect();
            nodes[0].land(&format!("{user}.json"), &log).await;
            seconds(23.0).await;
            owner.store.set_faults(Faults::s3());
            seconds(37.0).await;
            assert_eq!(cluster.receiver.ids("hook").len(), sent + 1, "{duty}");
            assert_eq!(*nodes[0].catalog.declined(), [], "{duty}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn alerts_are_delivered_within_seconds_while_the_reads_of_their_node_and_of_another_hang() {
    let cluster = Cluster::new(2);
    let mut nodes = [cluster.start("a").await, cluster.start("b").await, cluster.start("c").await];
    nodes[0].add_rules([word_rule("evil")]).await;
    nodes[0].add_destination("hook", DestinationKind::Webhook).await;
    seconds(5.0).await;
    nodes.sort_by_key(|node| node.catalog.owns("destinations/hook"));
    let broken = Some(Broken { verb: Verb::Get, keys: "alerts/", after: Duration::from_secs(600) });
    nodes[1..].iter().for_each(|node| node.store.set_faults(Faults { broken, ..Faults::s3() }));
    for landed in 1..=5 {
        nodes[0].land(&format!("{landed}.log"), "evil").await;
        seconds(6.0).await;
        assert_eq!(cluster.receiver.ids("hook").len(), landed);
    }
}

#[tokio::test(start_paused = true)]
async fn another_node_mends_the_rules_and_expires_alerts_for_one_where_that_panics() {
    for (sound, broken) in [("a", "b"), ("b", "a")] {
        let mut cluster = Cluster::with_one_clock(3);
        let node = cluster.start(sound).await;
        cluster.catalog_config.before_step =
            |_, name| assert!(!name.contains("rules") && !name.contains("alert"));
        let _broken = cluster.start(broken).await;
        node.add_rules([word_rule("evil")]).await;
        node.keep_alerts_for(Some(1)).await;
        node.land("a.log", "evil").await;
        let copies = || node.catalog.latest().register("rules").unwrap().blobs.clone();
        let lost = copies()[0];
        cluster.damage(&lost.key(ObjectKind::Blob), |_| None).await;
        cluster.skip_ahead(2.0 * 86_400.0);
        seconds(3_600.0).await;
        let alerts = node.list(Default::default()).await.len();
        assert_eq!((copies().contains(&lost), alerts), (false, 0), "with {broken} broken");
    }
}

#[tokio::test(start_paused = true)]
async fn another_node_delivers_for_one_that_the_receiver_does_not_hear_or_turns_away() {
    let reason = || "not from there".to_owned();
    let outcomes = [
        Outcome::Failed { reason: reason(), retry_after: None },
        Outcome::Doubtful { reason: reason(), retry_after: None },
        Outcome::Rejected { reason: reason() },
    ];
    for outcome in outcomes {
        for (sound, barred) in [("a", "b"), ("b", "a")] {
            let (mut cluster, wall, outcome) = (Cluster::new(4), Receiver::default(), outcome.clone());
            let node = cluster.start(sound).await;
            wall.answer(move |_| outcome.clone());
            cluster.config.sender = Arc::new(wall);
            let _barred = cluster.start(barred).await;
            node.add_rules([word_rule("evil")]).await;
            node.add_destination("hook", DestinationKind::Webhook).await;
            seconds(5.0).await;
            node.land("a.log", "evil").await;
            seconds(60.0).await;
            assert_eq!(cluster.receiver.ids("hook").len(), 1, "with {barred} barred");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_cannot_call_stops_delivering_once_another_has_taken_over() {
    let cluster = Cluster::new(1);
    let nodes = [cluster.start("a").await, cluster.start("b").await, cluster.start("c").await];
    seconds(5.0).await;
    let mut names = (0..).map(|number| format!("hook{number}"));
    let hook = names.find(|name| nodes[2].catalog.owns(&format!("destinations/{name}"))).unwrap();
    nodes[0].add_rules(["id: evil\nquery: evil".to_owned()]).await;
    nodes[0].add_destination(&hook, DestinationKind::Webhook).await;
    seconds(5.0).await;
    cluster.network.mute("c");
    for file in 0..40 {
        if file == 30 {
            cluster.network.heal();
        }
        nodes[0].land(&format!("{file}.log"), "evil\n").await;
        seconds(7.0).await;
    }
    seconds(60.0).await;
    let sent = cluster.receiver.ids(&hook);
    assert_eq!(std::collections::BTreeSet::from_iter(&sent).len(), 40);
    assert!(sent.len() <= 46, "{}", sent.len());
}

#[tokio::test(start_paused = true)]
async fn rounds_that_raise_nothing_do_not_excuse_a_node_that_cannot_record_an_alert() {
    let mut cluster = Cluster::new(1);
    (cluster.config.counting_busy_matches, cluster.config.counting_round_matches) = (1, 1);
    let nodes = [cluster.start("a").await, cluster.start("b").await];
    nodes[0].add_rules([RULE.to_owned()]).await;
    nodes[0].land("first.json", &failure("ann", 0)).await;
    seconds(5.0).await;
    let snapshot = nodes[0].catalog.confirmed().await.unwrap();
    let (shard, _) = snapshot.registers("counting/").next().unwrap();
    let (unable, sound) = if nodes[0].catalog.owns(shard) { (0, 1) } else { (1, 0) };
    let broken = Some(Broken { verb: Verb::Put, keys: "alerts/", after: Duration::from_secs(1) });
    nodes[unable].store.set_faults(Faults { broken, ..Faults::s3() });
    // The rounds for these are not stored, so they are made again after each failure.
    for hour in 11..=22 {
        nodes[sound]
            .land(&format!("{hour}.json"), &failure("ann", 0).replace("T10", &format!("T{hour}")))
            .await;
    }
    nodes[sound].land("burst.json", &String::from_iter((1..=2).map(|second| failure("ann", second)))).await;
    seconds(120.0).await;
    assert_eq!(nodes[sound].all_ids().await.len(), 1);
}
