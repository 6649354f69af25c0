//! Messages that a receiver will not take, and destinations with very many rules waiting.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use spoor_alerts::DestinationKind::{Pagerduty, Slack, Webhook};
use spoor_alerts::{AlertFilter, DeliveryState, NewDestination, Outcome, Request, RetryAfterScope, Sender};

use crate::fixture::{Cluster, Node, Received, lines, seconds, word_rule};

fn reject_if_it_holds(cluster: &Cluster, text: String) {
    cluster.receiver.answer(move |request| match request.body.to_string().contains(&text) {
        true => Outcome::Rejected { reason: "403".into() },
        false => Outcome::Accepted,
    });
}

async fn pending(node: &Node, name: &str) -> Vec<String> {
    let alerts = node.list(AlertFilter::default()).await.into_iter();
    alerts.filter(|alert| alert.delivery[name] != DeliveryState::Delivered).map(|alert| alert.id).collect()
}

#[tokio::test(start_paused = true)]
async fn alerts_whose_text_is_rejected_arrive_without_it() {
    for kind in [Webhook, Slack, Pagerduty] {
        let cluster = Cluster::new(1);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil")]).await;
        node.add_destination("soc", kind).await;
        reject_if_it_holds(&cluster, "${jndi:".into());
        node.land("${jndi:.log", "evil ${jndi:ldap}\n").await;
        seconds(2.0).await;
        node.land("b.log", "evil harmless\n").await;
        seconds(30.0).await;
        let accepted = cluster.receiver.requests("soc").into_iter().filter(|it| it.accepted);
        let accepted: String = accepted.map(|it| it.body.to_string()).collect();
        assert!(node.all_ids().await.iter().all(|id| accepted.contains(id)), "{kind:?} {accepted}");
        assert!(accepted.contains("evil harmless") && pending(&node, "soc").await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_is_rejected_in_any_form_stays_pending_and_holds_up_no_other() {
    for (kind, neighbours) in [(Webhook, 900), (Slack, 20)] {
        let cluster = Cluster::new(2);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil")]).await;
        node.add_destination("soc", kind).await;
        node.alerts.stop().await;
        node.land("a.log", &lines("evil", neighbours)).await;
        let poison = node.list(AlertFilter::default()).await.remove(neighbours / 2).id;
        reject_if_it_holds(&cluster, poison.clone());
        let duties = cluster.double(&node);
        seconds(2.0).await;
        node.land("b.log", "evil\n").await;
        seconds(30.0).await;
        let last = node.list(AlertFilter::default()).await.pop().unwrap();
        assert_eq!(last.delivery["soc"], DeliveryState::Delivered);

        duties.abort();
        let _next_owner = cluster.double(&node);
        seconds(600.0).await;
        let status = node.status_of("soc").await;
        assert_eq!((pending(&node, "soc").await, status.backlog), (vec![poison.clone()], 1));
        assert!(status.backlog_seconds > 600.0 && status.last_error.is_some());
        let requests = cluster.receiver.requests("soc");
        let accepted: String =
            requests.iter().filter(|it| it.accepted).map(|it| it.body.to_string()).collect();
        assert!(node.all_ids().await.iter().all(|id| accepted.contains(id) == (*id != poison)));
        assert!(requests.len() < 200, "{}", requests.len());

        cluster.receiver.fail_if(|_| false);
        let status = node.drained("soc").await;
        assert_eq!((status.delivered, status.last_error), (neighbours as u64 + 1, None));
    }
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_rejects_all_for_an_hour_then_gets_every_line() {
    let cluster = Cluster::new(3);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.add_destination("soc", Webhook).await;
    cluster.receiver.answer(|_| Outcome::Rejected { reason: "500".into() });
    for file in 0..60 {
        node.land(&format!("{file}.log"), &lines("evil", 5)).await;
        seconds(60.0).await;
    }
    assert_eq!(pending(&node, "soc").await.len(), 300);
    assert!(cluster.receiver.requests("soc").len() < 800);
    // It recovers at the worst moment, between a message and its form without text.
    let has_recovered = std::sync::OnceLock::new();
    cluster.receiver.answer(move |request| {
        if request.body["data"]["alerts"][0]["raw"] == "" {
            has_recovered.get_or_init(|| ());
        }
        has_recovered.get().map_or(Outcome::Rejected { reason: "500".into() }, |()| Outcome::Accepted)
    });
    assert_eq!(node.drained("soc").await.delivered, 300);
    assert_eq!(node.all_ids().await, cluster.receiver.ids("soc").into_iter().collect());
    let accepted = cluster.receiver.requests("soc").into_iter().filter(|it| it.accepted);
    let whole = accepted.filter(|it| it.body["data"]["alerts"][0]["raw"] != "");
    let ids =
        whole.flat_map(|it| serde_json::from_value::<Vec<String>>(it.body["data"]["ids"].clone()).unwrap());
    assert_eq!(node.all_ids().await, ids.collect());
}

#[tokio::test(start_paused = true)]
async fn a_digest_has_the_highest_level_of_its_alerts_and_an_inert_group() {
    let cluster = Cluster::new(4);
    let node = cluster.start("a").await;
    node.add_destination("pager", Pagerduty).await;
    node.alerts.stop().await;
    for (file, level) in ["low", "low", "low", "low", "critical", "low"].into_iter().enumerate() {
        node.add_rules([word_rule("evil").replace("high", level)]).await;
        node.land(&format!("{file}.log"), "evil").await;
    }
    node.add_rules(["id: r\nwindow: 1h\nquery: 'fail | count by user | where count >= 1'".to_owned()]).await;
    node.land("users.json", "{\"act\":\"fail\",\"user\":\"ad\u{202e}min\\u001b[2J\"}\n").await;
    let _duties = cluster.double(&node);
    seconds(60.0).await;
    let events = cluster.receiver.requests("pager");
    let of = |rule| &events.iter().find(|it| it.body["payload"]["class"] == rule).unwrap().body["payload"];
    assert_eq!(
        [&of("evil")["severity"], &of("evil")["summary"]],
        ["critical", "Critical: Saw evil (6 alerts)"]
    );
    assert_eq!(of("r")["custom_details"]["alerts"][0]["window"]["group"][0][1], "ad\u{fffd}min\u{fffd}[2J");
}

#[tokio::test(start_paused = true)]
async fn replacing_a_destination_keeps_its_kind() {
    let cluster = Cluster::new(5);
    let node = cluster.start("a").await;
    node.add_destination("chat", Slack).await;
    let url = Some("https://other.invalid/".to_owned());
    let new = NewDestination { name: "chat".into(), url, replace: true, ..Default::default() };
    node.alerts.add_destination(new).await.unwrap();
    assert_eq!(node.status_of("chat").await.kind, Slack);
}

#[tokio::test(start_paused = true)]
async fn delivery_goes_on_while_more_rules_wait_than_one_register_could_name() {
    const RULES: usize = 42_000;
    let cluster = Cluster::new(6);
    let node = cluster.start("a").await;
    node.add_rules([(0..RULES).map(|at| format!("---\nid: r{at}\nquery: h{at:06}x\n")).collect()]).await;
    node.add_destination("early", Webhook).await;
    let hashes = |count| (0..count).map(|at| format!("h{at:06}x\n")).collect::<String>();
    node.land_in("logs", "old.log", &hashes(RULES), true).await;
    node.add_destination("late", Webhook).await;
    node.land("new.log", &hashes(100)).await;
    for name in ["early", "late"] {
        let status = node.drained(name).await;
        assert_eq!((status.delivered, status.withheld), (100, RULES as u64));
        assert_eq!(BTreeSet::from_iter(cluster.receiver.ids(name)).len(), 100);
        node.alerts.remove_destination(name).await.unwrap();
    }
    assert_eq!(node.catalog.latest().registers("delivery").count(), 0);
}

fn as_if_down() -> Outcome {
    Outcome::Doubtful { reason: "502".into(), retry_after: Some(Duration::from_secs(1)) }
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_is_answered_as_in_an_outage_holds_up_no_other() {
    for (kind, neighbours) in [(Webhook, 1), (Webhook, 900), (Slack, 20), (Pagerduty, 1)] {
        let cluster = Cluster::new(7);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil")]).await;
        node.add_destination("soc", kind).await;
        node.alerts.stop().await;
        node.land("a.log", &lines("evil", neighbours)).await;
        let poison = node.list(AlertFilter::default()).await.remove(0).id;
        let id = poison.clone();
        cluster.receiver.answer(move |request| match request.body.to_string().contains(&id) {
            true => as_if_down(),
            false => Outcome::Accepted,
        });
        let _duties = cluster.double(&node);
        seconds(2.0).await;
        node.land("b.log", "evil\n").await;
        seconds(30.0).await;
        let last = node.list(AlertFilter::default()).await.pop().unwrap();
        assert_eq!(last.delivery["soc"], DeliveryState::Delivered, "{kind:?}");
        seconds(600.0).await;
        assert_eq!(pending(&node, "soc").await, [poison]);
        cluster.receiver.fail_if(|_| false);
        assert_eq!(node.drained("soc").await.delivered, neighbours as u64 + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_comes_back_by_halves_gets_every_line() {
    let cluster = Cluster::new(8);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.add_destination("soc", Webhook).await;
    cluster.receiver.answer(|_| as_if_down());
    for file in 0..60 {
        node.land(&format!("{file}.log"), &lines("evil", 5)).await;
        seconds(10.0).await;
    }
    assert!(cluster.receiver.requests("soc").len() < 120, "{}", cluster.receiver.requests("soc").len());
    let is_up = Cell::new(true);
    cluster
        .receiver
        .answer(move |_| if is_up.replace(!is_up.get()) { Outcome::Accepted } else { as_if_down() });
    assert_eq!(node.drained("soc").await.delivered, 300);
    assert_eq!(node.all_ids().await, cluster.receiver.ids("soc").into_iter().collect());
    assert!(cluster.receiver.requests("soc").iter().all(|it| it.body["data"]["alerts"][0]["raw"] != ""));
}

#[tokio::test(start_paused = true)]
async fn people_soon_get_a_few_messages_after_an_outage() {
    for (kind, outage) in [(Slack, Outcome::Rejected { reason: "500".into() }), (Pagerduty, as_if_down())] {
        let cluster = Cluster::new(9);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil")]).await;
        node.add_destination("soc", kind).await;
        cluster.receiver.answer(move |_| outage.clone());
        node.land("a.log", &lines("evil", 1_000)).await;
        seconds(300.0).await;
        cluster.receiver.fail_if(|_| false);
        seconds(60.0).await;
        let accepted = cluster.receiver.requests("soc").iter().filter(|it| it.accepted).count();
        assert_eq!(node.status_of("soc").await.backlog, 0, "{kind:?} after {accepted} messages");
        assert!(accepted <= 10, "{kind:?} {accepted}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_broken_server_of_two_does_not_take_the_text_from_every_later_alert() {
    let cluster = Cluster::new(10);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.add_destination("soc", Webhook).await;
    let requests = std::cell::Cell::new(0);
    cluster.receiver.answer(move |_| match requests.replace(requests.get() + 1) {
        nth if nth < 4 || nth % 2 == 0 => Outcome::Rejected { reason: "500".into() },
        _ => Outcome::Accepted,
    });
    for file in 0..10 {
        node.land(&format!("{file}.log"), "evil").await;
        node.drained("soc").await;
    }
    let accepted = cluster.receiver.requests("soc").into_iter().filter(|it| it.accepted);
    let with_text = accepted.filter(|it| it.body["data"]["alerts"][0]["raw"] == "evil").count();
    assert!(with_text >= 9, "{with_text}");
}

#[tokio::test(start_paused = true)]
async fn what_was_set_aside_in_an_outage_gets_past_a_rate_limit_once() {
    let cluster = Cluster::new(10);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.add_destination("soc", Webhook).await;
    cluster.receiver.answer(|_| as_if_down());
    node.land("a.log", &lines("evil", 8_000)).await;
    seconds(30.0).await;
    let slow_down = Outcome::Failed { reason: "429".into(), retry_after: Some(Duration::from_secs(5)) };
    let (began, taken) = (tokio::time::Instant::now(), Cell::new((0, 0)));
    cluster.receiver.answer(move |request| {
        let (period, (last, count)) = ((request.at - began).as_secs() / 5, taken.get());
        taken.set((period, if period == last { count + 1 } else { 1 }));
        if taken.get().1 <= 2 { Outcome::Accepted } else { slow_down.clone() }
    });
    assert_eq!(node.drained("soc").await.delivered, 8_000);
    assert_eq!(cluster.receiver.ids("soc").len(), 8_000);
    assert_eq!(node.all_ids().await, cluster.receiver.ids("soc").into_iter().collect());
}

#[tokio::test(start_paused = true)]
async fn a_storm_that_fails_now_and_then_keeps_its_text_and_does_not_start_over() {
    for failure in [Outcome::Rejected { reason: "500".into() }, as_if_down()] {
        let cluster = Cluster::new(11);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil")]).await;
        node.add_destination("soc", Webhook).await;
        let requests = Cell::new(0);
        cluster.receiver.answer(move |_| match requests.replace(requests.get() + 1) % 3 {
            0 => failure.clone(),
            _ => Outcome::Accepted,
        });
        node.land("a.log", &lines("evil", 16_000)).await;
        assert_eq!(node.drained("soc").await.delivered, 16_000);
        assert!(cluster.receiver.requests("soc").iter().all(|it| it.body["data"]["alerts"][0]["raw"] != ""));
        let ids = cluster.receiver.ids("soc");
        // In each of the two turns, only the nine messages that went out beside the first failure may come twice.
        assert!(ids.len() <= 16_000 + 2 * 9 * 400, "{}", ids.len());
        assert_eq!(BTreeSet::from_iter(ids).len(), 16_000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_that_always_earns_a_rest_does_not_keep_the_destination_resting() {
    let slow_down =
        |rest| Outcome::Doubtful { reason: "429".into(), retry_after: Some(Duration::from_secs(rest)) };
    let gone = Outcome::Gone { reason: "410".into() };
    // With how long the first alert after it may wait, which for a rest that was asked is two of them.
    for (refusal, patience) in [(gone, 30.0), (slow_down(5), 30.0), (slow_down(60), 140.0)] {
        for (kind, neighbours) in [(Webhook, 1), (Webhook, 50), (Slack, 20), (Pagerduty, 1)] {
            let (cluster, case) = (Cluster::new(7), format!("{refusal:?}, {kind:?}, {neighbours}"));
            let node = cluster.start("a").await;
            node.add_rules([word_rule("evil"), word_rule("other")]).await;
            node.add_destination("soc", kind).await;
            node.alerts.stop().await;
            node.land("a.log", &lines("evil", neighbours)).await;
            let poison = node.list(AlertFilter::default()).await.remove(0).id;
            let (id, refusal) = (poison.clone(), refusal.clone());
            cluster.receiver.answer(move |request| match request.body.to_string().contains(&id) {
                true => refusal.clone(),
                false => Outcome::Accepted,
            });
            let _duties = cluster.double(&node);
            for (round, patience) in [patience, 10.0, 10.0].into_iter().enumerate() {
                seconds([2.0, 300.0, 300.0][round]).await;
                node.land(&format!("{round}.log"), "evil\nother\n").await;
                seconds(patience).await;
                let newest = node.list(AlertFilter::default()).await.split_off(neighbours);
                assert!(
                    newest.iter().all(|it| it.delivery["soc"] == DeliveryState::Delivered),
                    "{case}: {round}"
                );
            }
            assert_eq!(pending(&node, "soc").await, [poison], "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_is_gone_is_soon_left_alone_and_keeps_its_backlog() {
    let cluster = Cluster::new(7);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.add_destination("soc", Webhook).await;
    cluster.receiver.answer(|_| Outcome::Gone { reason: "410".into() });
    let mut requests = Vec::new();
    for minute in 0..240 {
        node.land(&format!("{minute}.log"), "evil").await;
        seconds(60.0).await;
        requests.push(cluster.receiver.requests("soc").len());
    }
    assert!(requests[119] <= 30 && requests[239] - requests[119] <= 4, "{requests:?}");
    cluster.receiver.fail_if(|_| false);
    seconds(7_300.0).await;
    assert_eq!(node.status_of("soc").await.delivered, 240);
}

/// The receiver takes a message `every` so many seconds, and otherwise asks for a rest of `told`.
async fn assert_no_rule_starves(kind: spoor_alerts::DestinationKind, every: u64, told: u64) {
    let (cluster, rules) = (Cluster::new(7), ["rare", "evil", "other"]);
    let node = cluster.start("a").await;
    node.add_rules(rules.map(word_rule)).await;
    node.add_destination("soc", kind).await;
    let [every, told] = [every, told].map(Duration::from_secs);
    let open_at = Cell::new(tokio::time::Instant::now() + Duration::from_secs(100));
    cluster.receiver.answer(move |request| {
        if request.at < open_at.get() {
            return Outcome::Doubtful { reason: "429".into(), retry_after: Some(told) };
        }
        open_at.set(request.at + every);
        Outcome::Accepted
    });
    node.land("first.log", "rare").await;
    seconds(70.0).await;
    for file in 0..120 {
        node.land(&format!("{file}.log"), "evil\nother\n").await;
        seconds(10.0).await;
    }
    let all = node.list(AlertFilter::default()).await;
    for rule in rules {
        let first = all.iter().find(|alert| alert.rule == rule).unwrap();
        assert_eq!(first.delivery["soc"], DeliveryState::Delivered, "{kind:?}, {every:?}, {rule}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_rate_limit_set_aside_is_delivered_while_other_alerts_keep_coming() {
    for kind in [Slack, Pagerduty, Webhook] {
        for (every, told) in [(60, 60), (30, 5), (20, 20)] {
            assert_no_rule_starves(kind, every, told).await;
        }
    }
}

/// The other rule's refusals look like a limit, under which a refusal says nothing of a digest.
#[tokio::test(start_paused = true)]
async fn a_digest_is_cut_although_another_rule_is_always_told_to_wait() {
    for kind in [Slack, Pagerduty, Webhook] {
        let cluster = Cluster::new(7);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil"), word_rule("noisy")]).await;
        node.add_destination("soc", kind).await;
        node.alerts.stop().await;
        node.land("a.log", &lines("evil", 8)).await;
        let poison = node.list(AlertFilter::default()).await.remove(0).id;
        let id = poison.clone();
        cluster.receiver.answer(move |request| {
            let body = request.body.to_string();
            match body.contains(&id) || body.contains("noisy") {
                true => Outcome::Doubtful { reason: "429".into(), retry_after: Some(Duration::from_secs(5)) },
                false => Outcome::Accepted,
            }
        });
        let _duties = cluster.double(&node);
        for file in 0..360 {
            node.land(&format!("{file}.log"), "noisy").await;
            seconds(10.0).await;
        }
        let mut left = node.list(AlertFilter { rule: Some("evil".into()), ..Default::default() }).await;
        left.retain(|alert| alert.delivery["soc"] != DeliveryState::Delivered);
        assert_eq!(Vec::from_iter(left.into_iter().map(|alert| alert.id)), [poison], "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn many_rejected_rules_delay_neither_each_other_nor_a_rule_that_failed_once() {
    let cluster = Cluster::new(5);
    let node = cluster.start("a").await;
    let words = Vec::from_iter((0..100).map(|number| format!("probe{number}")));
    node.add_rules(words.iter().map(|word| word_rule(word)).chain([word_rule("grave")])).await;
    node.add_destination("soc", Webhook).await;
    reject_if_it_holds(&cluster, "passwd".into());
    node.land("a.log", &String::from_iter(words.iter().map(|word| format!("{word} passwd\n")))).await;
    seconds(20.0).await;
    assert_eq!(pending(&node, "soc").await.len(), 0);

    cluster.receiver.answer(|_| Outcome::Rejected { reason: "500".into() });
    node.land("b.log", &words.join(" again\n")).await;
    seconds(60.0).await;
    node.land("c.log", "grave\n").await;
    seconds(2.0).await;
    reject_if_it_holds(&cluster, "probe".into());
    seconds(5.0).await;
    assert_eq!(pending(&node, "soc").await.len(), words.len());
}

#[tokio::test(start_paused = true)]
async fn a_grave_rule_that_has_sent_before_passes_a_storm_of_lesser_ones() {
    let cluster = Cluster::new(6);
    let node = cluster.start("a").await;
    let words = Vec::from_iter((0..120).map(|number| format!("probe{number}")));
    let grave = "id: grave\nlevel: critical\nquery: grave\n".to_owned();
    node.add_rules(words.iter().map(|word| word_rule(word)).chain([grave])).await;
    node.add_destination("soc", Slack).await;
    node.land("a.log", "grave\n").await;
    seconds(10.0).await;
    node.land("b.log", &words.join("\n")).await;
    seconds(2.0).await;
    node.land("c.log", "grave again\n").await;
    seconds(4.0).await;
    let last = node.list(AlertFilter::default()).await.pop().unwrap();
    assert_eq!(last.delivery["soc"], DeliveryState::Delivered);
    assert!(pending(&node, "soc").await.len() > 100);
    assert_eq!(node.drained("soc").await.delivered, 122);
}

#[tokio::test(start_paused = true)]
async fn rules_that_are_rejected_after_an_outage_do_not_keep_the_others_taking_turns() {
    let cluster = Cluster::new(5);
    let node = cluster.start("a").await;
    let words = Vec::from_iter((0..20).map(|number| format!("probe{number}")));
    node.add_rules(words.iter().map(|word| word_rule(word)).chain([word_rule("grave")])).await;
    node.add_destination("soc", Webhook).await;
    cluster.receiver.answer(|_| Outcome::Doubtful { reason: "503".into(), retry_after: None });
    node.land("a.log", &words.join("\n")).await;
    seconds(10.0).await;
    node.land("b.log", "grave\n").await;
    seconds(10.0).await;
    reject_if_it_holds(&cluster, "probe".into());
    seconds(16.0).await;
    assert_eq!(pending(&node, "soc").await.len(), words.len());
}

#[tokio::test(start_paused = true)]
async fn a_message_that_gets_no_answer_holds_up_its_rule_for_one_try() {
    struct Choking;
    impl Sender for Choking {
        fn send(&self, request: Request) -> BoxFuture<'_, Outcome> {
            Box::pin(async move {
                if !String::from_utf8_lossy(&request.body).contains("disliked") {
                    return Outcome::Accepted;
                }
                seconds(15.0).await;
                Outcome::Rejected { reason: "no answer".into() }
            })
        }
    }
    let mut cluster = Cluster::new(1);
    cluster.config.sender = Arc::new(Choking);
    let node = cluster.start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.add_destination("soc", Webhook).await;
    node.land("a.log", "evil disliked\n").await;
    seconds(2.0).await;
    node.land("b.log", "evil fine\n").await;
    seconds(20.0).await;
    assert_eq!(pending(&node, "soc").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn no_number_of_rejected_messages_holds_up_a_rule() {
    let (cluster, words) = (Cluster::new(1), Vec::from_iter((0..200).map(|number| format!("probe{number}"))));
    let mut node = cluster.start("a").await;
    node.add_rules(words.iter().map(|word| word_rule(word))).await;
    node.add_destination("hook", Webhook).await;
    let retry_after = Some(RetryAfterScope::Message);
    let new = NewDestination { name: "hook".into(), retry_after, replace: true, ..Default::default() };
    node.alerts.add_destination(new).await.unwrap();
    // Such a refusal sets its message aside at once, where a 403 takes six tries.
    let reject = Outcome::Doubtful { reason: "429".into(), retry_after: Some(Duration::from_secs(200)) };
    let is_sound = |request: &Received| request.body["data"]["alerts"][0]["file"] == "sound.log";
    cluster.receiver.answer(move |it| if is_sound(it) { Outcome::Accepted } else { reject.clone() });
    for round in 0..52 {
        for key in ["poison.log", "sound.log"] {
            node.land(key, &String::from_iter(words.iter().map(|word| format!("{word} {round}\n")))).await;
            seconds(20.0).await;
        }
    }
    let status = node.status_of("hook").await;
    assert_eq!((status.delivered, status.backlog), (10_400, 10_400));
    cluster.kill(&node);
    node = cluster.start("b").await;
    cluster.receiver.answer(|_| Outcome::Accepted);
    assert_eq!(node.drained("hook").await.delivered, 20_800);
    assert_eq!(node.all_ids().await, cluster.receiver.ids("hook").into_iter().collect());
    assert_eq!(node.catalog.latest().registers("delivery-").count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_burst_gets_past_a_limit_on_the_size_of_messages() {
    for (alerts, limit) in [(8_000, 8_192), (600, 1_024)] {
        let cluster = Cluster::new(1);
        let node = cluster.start("a").await;
        node.add_rules([word_rule("evil")]).await;
        node.add_destination("hook", Webhook).await;
        cluster.receiver.answer(move |request| match request.body.to_string().len() > limit {
            true => Outcome::Rejected { reason: "413".into() },
            false => Outcome::Accepted,
        });
        node.land("a.log", &lines("evil", alerts)).await;
        seconds(3_600.0).await;
        assert_eq!(node.status_of("hook").await.delivered, alerts as u64, "{limit}");
        assert_eq!(node.all_ids().await, cluster.receiver.ids("hook").into_iter().collect());
    }
}

#[tokio::test(start_paused = true)]
async fn a_moment_of_410s_costs_seconds_whatever_is_under_way_or_came_before() {
    for (rules, outage) in [(8, 0), (1, 600)] {
        let cluster = Cluster::new(1);
        let node = cluster.start("a").await;
        let words = Vec::from_iter((0..rules).map(|at| format!("sign{at}")));
        node.add_rules(words.iter().map(|word| word_rule(word))).await;
        node.add_destination("soc", Webhook).await;
        node.alerts.stop().await;
        node.land("a.log", &format!("{}\n", words.join(" ")).repeat(2)).await;
        cluster.receiver.answer(|_| as_if_down());
        let _duties = cluster.double(&node);
        tokio::time::sleep(Duration::from_secs(outage)).await;
        let began = Cell::new(None);
        cluster.receiver.answer(move |request| {
            began.set(began.get().or(Some(request.at)));
            match began.get().is_some_and(|it| request.at < it + Duration::from_millis(500)) {
                true => Outcome::Gone { reason: "410".into() },
                false => Outcome::Accepted,
            }
        });
        seconds(30.0).await;
        assert_eq!(node.status_of("soc").await.delivered, 2 * rules, "after an outage of {outage} s");
    }
}
