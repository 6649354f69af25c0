//! Who is sent which alerts, and how often.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_alerts::{
    AlertFilter, DestinationKind, FormerDelivery, ListedAlert, NewDestination, Outcome, SaveOutcome,
};

use crate::fixture::{Cluster, Node, lines, seconds, word_rule};

const GROUPED: &str = "id: guess\nquery: failed\ndedup: {by: [ip], for: 1h}\ndescription: |\n  A wrong\n  password.\n\
    runbook: https://wiki.invalid/a?b=1&c=2|<!here>";

fn failed(ips: &[&str]) -> String {
    ips.iter().map(|ip| format!("{}\n", json!({ "result": "failed", "ip": ip }))).collect()
}

fn hook(name: &str, route: Value) -> NewDestination {
    let url = Some(format!("https://{name}.invalid/hook"));
    NewDestination { name: name.into(), url, ..serde_json::from_value(route).unwrap() }
}

fn ids<'a>(alerts: impl IntoIterator<Item = &'a ListedAlert>) -> BTreeSet<String> {
    alerts.into_iter().map(|alert| alert.id.clone()).collect()
}

/// The accepted ones, once nothing waits.
async fn pages(cluster: &Cluster, node: &Node) -> Vec<Value> {
    node.drained("pager").await;
    cluster.receiver.requests("pager").into_iter().filter(|it| it.accepted).map(|it| it.body).collect()
}

#[tokio::test(start_paused = true)]
async fn each_destination_gets_exactly_its_alerts_though_tags_change_and_nodes_die() {
    for seed in 0..10 {
        let (cluster, mut random) = (Cluster::new(seed), rand::rngs::StdRng::seed_from_u64(seed));
        let mut node = cluster.start("0").await;
        type Takes = fn(&ListedAlert) -> bool;
        let routes: [(_, _, Takes); 3] = [
            ("red", json!({ "tags": ["RED"] }), |it| it.tags[0] == "red"),
            ("minor", json!({ "sources": ["o*"], "max_level": "low" }), |it| {
                it.source == "other" && it.rule == "low"
            }),
            ("both", json!({ "tags": ["red", "blue"], "sources": ["logs"] }), |it| {
                it.source == "logs" && it.tags[0] != "grey"
            }),
        ];
        for (name, route, _) in &routes {
            node.alerts.add_destination(hook(name, route.clone())).await.unwrap();
        }
        for step in 1..=30 {
            let (tag, is_down) = (["red", "blue", "grey"][step % 3], random.random_bool(0.5));
            cluster.receiver.fail_if(move |_| is_down);
            node.add_rules(
                ["low", "high"].map(|it| format!("id: {it}\nlevel: {it}\ntags: [{tag}]\nquery: x")),
            )
            .await;
            node.land_in(["logs", "other"][step % 2], &format!("{step}.log"), "x\nx\n", false).await;
            if random.random_bool(0.15) {
                cluster.kill(&node);
                node = cluster.start(&step.to_string()).await;
            }
        }
        cluster.receiver.fail_if(|_| false);
        let all = node.list(AlertFilter::default()).await;
        for (name, _, takes) in &routes {
            let owed = ids(all.iter().filter(|it| takes(it)));
            assert_eq!(node.drained(name).await.delivered, owed.len() as u64);
            assert_eq!(BTreeSet::from_iter(cluster.receiver.ids(name)), owed, "{name}");
            let destination = Some(name.to_string());
            assert_eq!(ids(&node.list(AlertFilter { destination, ..Default::default() }).await), owed);
        }
        let unrouted = ids(all.iter().filter(|it| !routes.iter().any(|(.., takes)| takes(it))));
        assert!(!unrouted.is_empty() && unrouted == ids(all.iter().filter(|it| it.unrouted)));
        assert_eq!(ids(&node.list(AlertFilter { unrouted: true, ..Default::default() }).await), unrouted);
        let rerouted = hook("red", json!({ "tags": ["blue"], "replace": true }));
        assert!(node.alerts.add_destination(rerouted).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_counted_alert_goes_to_the_team_of_each_source_that_was_counted() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    node.add_rules([
        "id: twice\nwindow: 1h\nquery: failed | count by ip | where count >= 2\ndedup: {by: ip, for: 1d}"
            .into(),
    ])
    .await;
    for name in ["logs", "other"] {
        node.alerts.add_destination(hook(name, json!({ "sources": [name] }))).await.unwrap();
    }
    node.land_in("other", "a.json", &failed(&["shared"]), false).await;
    node.land("b.json", &failed(&["shared", "own", "own"])).await;
    seconds(30.0).await;
    assert_eq!(["logs", "other"].map(|name| cluster.receiver.ids(name).len()), [2, 1]);
    let groups = node.list(AlertFilter::default()).await.into_iter().map(|it| it.group.unwrap());
    assert_eq!(BTreeSet::from_iter(groups).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn twenty_one_like_alerts_are_one_page_across_a_crash() {
    let mut cluster = Cluster::new(2);
    cluster.config.page_url = Some("https://spoor.invalid/".into());
    let mut node = cluster.start("a").await;
    node.add_rules([GROUPED.into()]).await;
    node.add_destination("pager", DestinationKind::Pagerduty).await;
    node.add_destination("chat", DestinationKind::Slack).await;
    node.add_destination("hook", DestinationKind::Webhook).await;
    for number in 0..21 {
        // A message that is not accepted stands for nothing.
        cluster.receiver.fail_if(move |_| number < 2);
        node.land(&format!("{number}.json"), &failed(&["10.0.0.1"])).await;
        seconds(70.0).await;
        if number == 10 {
            cluster.kill(&node);
            node = cluster.start("b").await;
        }
    }
    let (all, sent) = (node.list(AlertFilter::default()).await, pages(&cluster, &node).await);
    assert_eq!((all.len(), sent.len(), node.status_of("pager").await.delivered), (21, 1, 21));
    assert_eq!(BTreeSet::from_iter(cluster.receiver.ids("hook")), ids(&all));
    let link = format!("https://spoor.invalid/#/alerts?id={}", all[0].id);
    assert_eq!(sent[0]["links"][0]["href"], link);
    assert_eq!(sent[0]["payload"]["custom_details"]["description"], "A wrong password.");
    assert_eq!(cluster.receiver.requests("hook")[0].body["data"]["url"], link);
    let chat = Vec::from_iter(cluster.receiver.requests("chat").into_iter().filter(|it| it.accepted));
    let said = chat[0].body.to_string();
    assert!(
        chat.len() == 1 && said.contains("<https://wiki.invalid/a?b=1&amp;c=2%7C%3C!here%3E|Runbook>"),
        "{said}"
    );
    assert!(said.contains(&format!("--group {}", all[0].group.as_ref().unwrap())));

    node.land("other.json", &failed(&["10.0.0.1", "10.0.0.2"])).await;
    let shown = &pages(&cluster, &node).await[1]["payload"]["custom_details"]["alerts"];
    assert!(shown.as_array().unwrap().len() == 1 && shown[0]["raw"].as_str().unwrap().contains("10.0.0.2"));
    assert_eq!(node.list(AlertFilter { group: all[0].group.clone(), ..Default::default() }).await.len(), 22);
    for (pages_by_then, file) in [(3, "no-ip.log"), (4, "no-ip-again.log")] {
        node.land(file, "failed\n").await;
        assert_eq!(pages(&cluster, &node).await.len(), pages_by_then);
    }
    cluster.skip_ahead(3600.0);
    node.land("later.json", &failed(&["10.0.0.1"])).await;
    assert_eq!(pages(&cluster, &node).await.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn a_new_group_behind_a_storm_of_repeats_is_paged() {
    let cluster = Cluster::new(3);
    let node = cluster.start("a").await;
    node.add_rules([GROUPED.into()]).await;
    node.add_destination("pager", DestinationKind::Pagerduty).await;
    node.land("first.json", &failed(&["storm"])).await;
    assert_eq!(pages(&cluster, &node).await.len(), 1);
    node.land("more.json", &(failed(&["storm"]).repeat(30_000) + &failed(&["needle"]))).await;
    let sent = pages(&cluster, &node).await;
    assert!(sent.len() == 2 && sent[1].to_string().contains("needle"));
    assert_eq!(node.status_of("pager").await.delivered, 30_002);
}

#[tokio::test(start_paused = true)]
async fn a_group_is_muted_only_once_a_message_has_shown_one_of_its_lines() {
    let cluster = Cluster::new(4);
    let node = cluster.start("a").await;
    node.add_rules([GROUPED.into()]).await;
    node.add_destination("pager", DestinationKind::Pagerduty).await;
    let ips = ["ip-a", "ip-b", "ip-c", "ip-d", "ip-e", "ip-f", "ip-g"];
    for round in 0..5 {
        node.land(&format!("{round}.json"), &failed(&ips)).await;
        node.drained("pager").await;
    }
    let sent = pages(&cluster, &node).await;
    let shown = ips.map(|ip| sent.iter().filter(|it| it.to_string().contains(ip)).count());
    assert_eq!((sent.len(), shown), (3, [1; 7]));
}

#[tokio::test(start_paused = true)]
async fn a_route_that_takes_nothing_is_refused_or_says_so() {
    let node = Cluster::new(5).start("a").await;
    node.add_rules(["id: r\ntags: [red, blue, two words]\nquery: x".into()]).await;
    for tag in ["all", "ALL", "red blue", "red,blue", "*", "r*", ""] {
        assert!(node.alerts.add_destination(hook("a", json!({ "tags": [tag] }))).await.is_err(), "{tag}");
    }
    for source in ["all", "logs other", ""] {
        assert!(
            node.alerts.add_destination(hook("a", json!({ "sources": [source] }))).await.is_err(),
            "{source}"
        );
    }
    let route = json!({ "tags": ["Red", "two words", "gren"], "sources": ["l*", "wbe"] });
    let warnings = node.alerts.add_destination(hook("a", route)).await.unwrap().warnings;
    assert_eq!(warnings, ["No saved rule has the tag `gren`.", "No source is named `wbe`."]);
    node.add_rules(["id: s\ntags: [gren]\nquery: x".into()]).await;
    assert_eq!(node.status_of("a").await.warnings, warnings[1..]);
}

#[tokio::test(start_paused = true)]
async fn a_destination_that_is_removed_while_many_rules_wait_calls_none_of_them_delivered() {
    let cluster = Cluster::new(6);
    let node = cluster.start("a").await;
    node.add_rules((0..300).map(|at| word_rule(&format!("h{at}x")))).await;
    node.add_destination("hook", DestinationKind::Webhook).await;
    node.land("sent.log", "h0x\n").await;
    node.drained("hook").await;
    node.land_in("logs", "withheld.log", "h1x\n", true).await;
    cluster.receiver.answer(|_| Outcome::Failed { reason: "503".into(), retry_after: None });
    node.land("dropped.log", &String::from_iter((0..300).map(|at| format!("h{at}x\n")))).await;
    node.alerts.remove_destination("hook").await.unwrap();
    let alerts = node.list(AlertFilter::default()).await;
    let states = Vec::from_iter(alerts.iter().map(|it| it.former_delivery.get("hook").copied()));
    assert_eq!(states[..2], [Some(FormerDelivery::Delivered), None]);
    assert_eq!(states[2..202], [Some(FormerDelivery::Dropped); 200]);
    assert_eq!(states[202..], [None; 100]);
}

#[tokio::test(start_paused = true)]
async fn alerts_say_what_became_of_them_at_a_destination_that_was_removed() {
    let cluster = Cluster::new(6);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.add_destination("hook", DestinationKind::Webhook).await;
    node.land("sent.log", &lines("evil", 1)).await;
    node.drained("hook").await;
    let pause = Some(std::time::Duration::from_secs(3_000));
    cluster.receiver.answer(move |_| Outcome::Failed { reason: "429".into(), retry_after: pause });
    node.land("dropped.log", &lines("evil", 1)).await;
    seconds(10.0).await;
    let left = node.status_of("hook").await.paused_until.unwrap().since(node.environment.now());
    assert!((2_980..3_000).contains(&left.as_secs()), "{left:?}");
    node.alerts.remove_destination("hook").await.unwrap();
    node.land("later.log", &lines("evil", 1)).await;
    node.add_destination("hook", DestinationKind::Webhook).await;
    let state = |it: ListedAlert| (it.former_delivery.get("hook").copied(), it.unrouted);
    assert_eq!(
        Vec::from_iter(node.list(AlertFilter::default()).await.into_iter().map(state)),
        [(Some(FormerDelivery::Delivered), false), (Some(FormerDelivery::Dropped), true), (None, true)]
    );
    assert_eq!(node.list(AlertFilter { unrouted: true, ..Default::default() }).await.len(), 2);

    for _ in 0..110 {
        node.alerts.remove_destination("hook").await.unwrap();
        node.add_destination("hook", DestinationKind::Webhook).await;
    }
    assert_eq!(node.catalog.latest().registers("former-destinations/").count(), 100);
}

#[tokio::test(start_paused = true)]
async fn format_5_is_given_no_route_and_no_group_and_says_why() {
    let mut cluster = Cluster::new(7);
    cluster.catalog_config.latest_format = spoor_catalog::FIFTH;
    let old = cluster.start("a").await;
    let routed = || hook("team", json!({ "sources": ["logs"] }));
    let refusal = old.alerts.add_destination(routed()).await.err().unwrap().to_string();
    assert!(refusal.contains("needs format 6"), "{refusal}");
    let saved = old.add_rules([GROUPED.into(), word_rule("evil")]).await;
    assert!(
        matches!(&saved[0].outcome, SaveOutcome::Refused { reason, .. } if reason.contains("needs format 6"))
    );
    old.add_destination("gone", DestinationKind::Webhook).await;
    old.land("old.log", &lines("evil", 1)).await;
    old.alerts.remove_destination("gone").await.unwrap();
    assert_eq!(old.catalog.latest().registers("former-destinations/").count(), 0);

    let node = cluster.upgrade(&old).await;
    node.land("new.log", &lines("evil", 2)).await;
    node.alerts.add_destination(routed()).await.unwrap();
    assert_eq!(node.alerts.replay("team", None).await.unwrap(), 2, "format 5 stored no topics");
    assert_eq!(node.drained("team").await.delivered, 2);
}

#[tokio::test(start_paused = true)]
async fn a_destination_gets_the_alerts_of_a_source_that_was_split_off_its_own() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    node.alerts.add_destination(hook("team", json!({ "sources": ["logs"] }))).await.unwrap();
    let settings = spoor_model::SourceSettings { split_from: Some("logs".into()), ..Default::default() };
    let (name, url, added_at) = ("kind".into(), "s3://logs/kind".into(), Default::default());
    node.catalog.commit(spoor_catalog::Command::AddSource { name, url, added_at, settings }).await.unwrap();
    node.add_rules([word_rule("alpha")]).await;
    node.land_in("kind", "a.log", &lines("alpha", 1), false).await;
    node.land_in("other", "a.log", &lines("alpha", 2), false).await;
    node.drained("team").await;
    assert_eq!(cluster.receiver.ids("team").len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_message_without_the_logs_text_mutes_no_group() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    node.add_rules([GROUPED.into()]).await;
    node.add_destination("pager", DestinationKind::Pagerduty).await;
    cluster.receiver.answer(|request| match request.body.to_string().contains("jndi") {
        true => Outcome::Rejected { reason: "403".into() },
        false => Outcome::Accepted,
    });
    for (number, result) in ["failed jndi", "failed", "failed"].into_iter().enumerate() {
        node.land(&format!("{number}.json"), &failed(&["ip-a"]).replace("failed", result)).await;
        node.drained("pager").await;
    }
    let sent = pages(&cluster, &node).await;
    assert_eq!(Vec::from_iter(sent.iter().map(|it| it.to_string().contains("ip-a"))), [false, true]);
}

#[tokio::test(start_paused = true)]
async fn neither_muted_repeats_nor_one_accepted_message_cut_an_outages_backlog_into_many_pages() {
    let incidents = async |other: &str, accepted: &'static str| {
        let cluster = Cluster::new(1);
        let node = cluster.start("a").await;
        node.add_rules([GROUPED.into(), word_rule("wipe"), word_rule("rare")]).await;
        node.add_destination("pager", DestinationKind::Pagerduty).await;
        node.land("first.json", &failed(&["ip-a"])).await;
        node.drained("pager").await;
        cluster.receiver.answer(move |request| match request.body["payload"]["class"] == accepted {
            true => Outcome::Accepted,
            false => Outcome::Doubtful { reason: "503".into(), retry_after: None },
        });
        for round in 0..160 {
            node.land(&format!("{round}.json"), &failed(&["ip-a"]).replace("failed", other)).await;
            node.land(
                &format!("{round}.log"),
                &(lines("wipe", 40) + if round == 40 { accepted } else { "" }),
            )
            .await;
            seconds(7.0).await;
        }
        cluster.receiver.fail_if(|_| false);
        let sent = pages(&cluster, &node).await;
        sent.iter().filter(|it| it["payload"]["class"] == "wipe").count()
    };
    let (alone, muted) = (incidents("fine", "").await, incidents("failed", "").await);
    let after_one = incidents("fine", "rare").await;
    assert!(alone <= 12 && muted <= 12 && after_one <= 2 * alone, "{alone}, {muted}, {after_one}");
}
