//! A receiver that takes only so many messages a second.

use std::cell::Cell;
use std::time::Duration;

use spoor_alerts::DestinationKind::{Slack, Webhook};
use spoor_alerts::{
    AlertFilter, DeliveryState, DestinationKind, HttpSender, NewDestination, Outcome, Request,
    RetryAfterScope, Sender,
};
use tokio::time::Instant;

use crate::fixture::{Cluster, Node, Received, lines, seconds, word_rule};

/// It takes a message `every` so many seconds, and never one that holds "poison".
fn limit(cluster: &Cluster, every: u64, told: u64) {
    let open_at = Cell::new(Instant::now());
    cluster.receiver.answer(move |request| {
        if request.at < open_at.get() || request.body.to_string().contains("poison") {
            return Outcome::Doubtful { reason: "429".into(), retry_after: Some(Duration::from_secs(told)) };
        }
        open_at.set(request.at + Duration::from_secs(every));
        Outcome::Accepted
    });
}

/// Also gives a log with ten lines for each rule.
async fn with_rules(cluster: &Cluster, kind: DestinationKind, rules: u64) -> (Node, String) {
    let node = cluster.start("a").await;
    let words = Vec::from_iter((0..rules).map(|number| format!("probe{number}")));
    let others = ["id: grave\nlevel: critical\nquery: grave\n".to_owned(), word_rule("evil")];
    node.add_rules(words.iter().map(|word| word_rule(word)).chain(others)).await;
    node.add_destination("soc", kind).await;
    (node, words.iter().map(|word| lines(word, 10)).collect())
}

async fn is_delivered(node: &Node, rule: &str) -> Vec<bool> {
    let alerts = node.list(AlertFilter { rule: Some(rule.into()), ..Default::default() }).await;
    alerts.iter().map(|alert| alert.delivery["soc"] == DeliveryState::Delivered).collect()
}

#[tokio::test(start_paused = true)]
async fn a_storm_takes_as_long_as_the_limit_demands_and_is_not_cut_up() {
    // Reading a message from the store adds about 0.3 s to each rest. The last receiver asks for less rest than it needs.
    for (kind, rules, every, told, patience) in [
        (Webhook, 50, 1, 1, 70.0),
        (Webhook, 25, 1, 1, 35.0),
        (Webhook, 50, 5, 5, 275.0),
        (Webhook, 20, 60, 60, 1_200.0),
        (Slack, 50, 1, 1, 65.0),
        (Slack, 50, 2, 2, 170.0),
        (Webhook, 50, 3, 1, 200.0),
    ] {
        let cluster = Cluster::new(1);
        let (node, storm) = with_rules(&cluster, kind, rules).await;
        limit(&cluster, every, told);
        node.land("a.log", &storm).await;
        seconds(patience).await;
        let accepted = cluster.receiver.requests("soc").iter().filter(|it| it.accepted).count() as u64;
        let backlog = node.status_of("soc").await.backlog;
        assert_eq!((backlog, accepted), (0, rules), "{kind:?}, every {every} s, told {told} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lasting_limit_starves_no_rule_and_lets_a_grave_one_pass() {
    let cluster = Cluster::new(2);
    let (node, storm) = with_rules(&cluster, Webhook, 30).await;
    limit(&cluster, 1, 1);
    node.land("first.log", "evil poison\n").await;
    seconds(1.0).await;
    for round in 0..60 {
        node.land(&format!("{round}.log"), &format!("{storm}evil\n")).await;
        seconds(4.0).await;
        node.land(&format!("grave{round}.log"), "grave\n").await;
        seconds(6.0).await;
        assert!(round == 0 || !is_delivered(&node, "grave").await.contains(&false), "round {round}");
    }
    for number in 0..30 {
        assert!(is_delivered(&node, &format!("probe{number}")).await[..400].iter().all(|it| *it), "{number}");
    }
    assert_eq!(is_delivered(&node, "evil").await[..3], [false, true, true]);
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_needs_more_rest_than_it_asks_for_gets_whole_messages() {
    let cluster = Cluster::new(3);
    let (node, storm) = with_rules(&cluster, Webhook, 20).await;
    limit(&cluster, 20, 1);
    node.land("a.log", &storm).await;
    seconds(600.0).await;
    let accepted = cluster.receiver.requests("soc").iter().filter(|it| it.accepted).count();
    assert_eq!((node.status_of("soc").await.backlog, accepted), (0, 20));
}

#[tokio::test]
async fn a_limit_without_retry_after_is_learnt() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let refuses = axum::Router::new().fallback(async || axum::http::StatusCode::TOO_MANY_REQUESTS);
    tokio::spawn(axum::serve(listener, refuses).into_future());
    let refusal = HttpSender::default().send(Request { url, headers: Vec::new(), body: Vec::new() }).await;
    tokio::time::pause();
    let cluster = Cluster::new(4);
    let (node, storm) = with_rules(&cluster, Webhook, 50).await;
    let open_at = Cell::new(Instant::now());
    cluster.receiver.answer(move |request| {
        if request.at < open_at.get() {
            return refusal.clone();
        }
        open_at.set(request.at + Duration::from_secs(1));
        Outcome::Accepted
    });
    node.land("a.log", &storm).await;
    seconds(70.0).await;
    assert_eq!(node.status_of("soc").await.backlog, 0);
}

/// One receiver means that message, and the other all of them. Only a request that the second has forbidden could tell.
#[tokio::test(start_paused = true)]
async fn a_long_retry_after_holds_for_all_rules_unless_it_is_set_to_mean_one_message() {
    use RetryAfterScope::{Destination, Message};
    for (meant, set) in [(Message, None), (Destination, None), (Message, Some(Message))] {
        let cluster = Cluster::new(5);
        let (node, _) = with_rules(&cluster, Webhook, 0).await;
        let new =
            NewDestination { name: "soc".into(), retry_after: set, replace: true, ..Default::default() };
        node.alerts.add_destination(new).await.unwrap();
        let open_at = Instant::now() + Duration::from_secs(600);
        cluster.receiver.answer(move |request| {
            let is_refused = match meant {
                Message => request.body.to_string().contains("poison"),
                Destination => request.at < open_at,
            };
            let refusal =
                Outcome::Doubtful { reason: "429".into(), retry_after: Some(Duration::from_secs(600)) };
            if is_refused { refusal } else { Outcome::Accepted }
        });
        node.land("a.log", "evil poison\n").await;
        seconds(10.0).await;
        node.land("b.log", "grave\n").await;
        seconds(120.0).await;
        let seen = (cluster.receiver.requests("soc").len(), node.status_of("soc").await.backlog);
        assert_eq!(seen, if set.is_some() { (2, 1) } else { (1, 2) }, "{meant:?} {set:?}");
        seconds(1_100.0).await;
        assert_eq!(is_delivered(&node, "grave").await, [true], "{meant:?} {set:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn any_limit_is_mostly_used_and_cuts_no_message() {
    // A bucket of so many messages, filled at one for so many seconds; and the wait that it asks for.
    for (size, every, told) in [
        (1.0, 0.5, 0),
        (1.0, 7.0, 0),
        (1.0, 45.0, 0),
        (1.0, 45.0, 2),
        (5.0, 2.0, 0),
        (20.0, 3.0, 1),
        (3.0, 10.0, 10),
    ] {
        for kind in [Webhook, Slack] {
            let cluster = Cluster::new(6);
            let (node, storm) = with_rules(&cluster, kind, 40).await;
            let bucket = Cell::new((size, Instant::now()));
            cluster.receiver.answer(move |request| {
                let (held, at) = bucket.get();
                let held = f64::min(size, held + (request.at - at).as_secs_f64() / every);
                if held < 1.0 {
                    return Outcome::Doubtful {
                        reason: "429".into(),
                        retry_after: Some(Duration::from_secs(told)),
                    };
                }
                bucket.set((held - 1.0, request.at));
                Outcome::Accepted
            });
            node.land("a.log", &storm).await;
            let least = f64::max((40.0 - size) * every, if kind == Slack { 40.0 } else { 0.0 });
            seconds(1.4 * least + 10.0).await;
            let requests = cluster.receiver.requests("soc");
            let accepted = requests.iter().filter(|it| it.accepted).count();
            let case = format!("{kind:?} {size} {every} {told}: {} requests", requests.len());
            println!("{case} in {:?}, at least {least} s", requests.last().unwrap().at - requests[0].at);
            assert_eq!((node.status_of("soc").await.backlog, accepted), (0, 40), "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_outlasts_its_node_and_a_replay_but_not_new_settings() {
    let told = Outcome::Doubtful { reason: "429".into(), retry_after: Some(Duration::from_secs(3_600)) };
    let gone = Outcome::Gone { reason: "410".into() };
    for (outcome, scope, start) in
        [(&told, None, 10.0), (&told, Some(RetryAfterScope::Message), 10.0), (&gone, None, 4_300.0)]
    {
        for is_replaced in [false, true] {
            let (cluster, outcome) = (Cluster::new(1), outcome.clone());
            let (node, _) = with_rules(&cluster, Webhook, 0).await;
            let same = NewDestination {
                name: "soc".into(),
                retry_after: scope,
                replace: true,
                ..Default::default()
            };
            node.alerts.add_destination(same.clone()).await.unwrap();
            let is_live = |request: &Received| request.body["data"]["rule"] == "evil";
            cluster.receiver.answer(move |it| if is_live(it) { outcome.clone() } else { Outcome::Accepted });
            node.land_in("logs", "old.log", "grave\n", true).await;
            node.land("a.log", "evil\n").await;
            seconds(start).await;
            let tries = || cluster.receiver.requests("soc").into_iter().filter(is_live).count();
            let before = tries();
            cluster.receiver.answer(|_| Outcome::Accepted);
            assert_eq!(node.alerts.replay("soc", None).await.unwrap(), 1);
            seconds(1_000.0).await;
            assert_eq!(tries(), before, "after a replay, {scope:?} {start}");
            cluster.kill(&node);
            seconds(1_000.0).await;
            let node = cluster.start("b").await;
            seconds(1_000.0).await;
            assert_eq!(tries(), before, "on another node, {scope:?} {start}");
            match is_replaced {
                true => drop(node.alerts.add_destination(same).await.unwrap()),
                false => seconds(600.0).await,
            }
            seconds(10.0).await;
            assert_eq!(node.status_of("soc").await.backlog, 0, "{scope:?} {start} {is_replaced}");
        }
    }
}

/// The two answer alike until a request is made that one of them has forbidden.
#[tokio::test(start_paused = true)]
async fn a_pause_for_one_message_looks_like_one_for_all_and_loses_nothing() {
    let mut histories = Vec::new();
    for is_for_all in [true, false] {
        let (cluster, hour) = (Cluster::new(1), Duration::from_secs(3_600));
        let ((node, _), open_at) = (with_rules(&cluster, Webhook, 0).await, Instant::now() + hour);
        cluster.receiver.answer(move |it| {
            match it.at < open_at && (is_for_all || it.body["data"]["rule"] == "evil") {
                true => Outcome::Doubtful { reason: "429".into(), retry_after: Some(hour) },
                false => Outcome::Accepted,
            }
        });
        for word in ["evil", "grave"] {
            node.land(word, &lines(word, 1)).await;
            seconds(1_700.0).await;
        }
        let requests = cluster.receiver.requests("soc").into_iter();
        histories.push(Vec::from_iter(requests.map(|it| (it.body["data"]["rule"].clone(), it.accepted))));
        assert_eq!(node.drained("soc").await.delivered, 2);
    }
    assert_eq!(histories, [[("evil".into(), false)], [("evil".into(), false)]]);
}
