//! A receiver that takes only so many messages a second.

use std::cell::Cell;
use std::time::Duration;

use spoor_alerts::DestinationKind::{Slack, Webhook};
use spoor_alerts::{AlertFilter, DeliveryState, DestinationKind, HttpSender, Outcome, Request, Sender};
use tokio::time::Instant;

use crate::fixture::{Cluster, Node, lines, seconds, word_rule};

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
#[ignore = "known issue: a receiver that needs far more rest than it asks for gets its alerts late, and cut into more messages"]
async fn known_issue_understated_rest_cuts_messages_up() {
    let cluster = Cluster::new(3);
    let (node, storm) = with_rules(&cluster, Webhook, 20).await;
    limit(&cluster, 20, 1);
    node.land("a.log", &storm).await;
    seconds(600.0).await;
    let accepted = cluster.receiver.requests("soc").iter().filter(|it| it.accepted).count();
    assert_eq!((node.status_of("soc").await.backlog, accepted), (0, 20));
}

#[tokio::test]
#[ignore = "known issue: a receiver that limits its rate and sends no `Retry-After` gets a message only every 5 s"]
async fn known_issue_limit_without_retry_after_is_slow() {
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

#[tokio::test(start_paused = true)]
#[ignore = "known issue: a rule whose messages always get a long `Retry-After` delays the destination's other rules by that long"]
async fn known_issue_one_rules_long_rest_delays_the_others() {
    let cluster = Cluster::new(5);
    let (node, _) = with_rules(&cluster, Webhook, 0).await;
    limit(&cluster, 0, 600);
    node.land("a.log", "evil poison\n").await;
    seconds(10.0).await;
    node.land("b.log", "grave\n").await;
    seconds(120.0).await;
    assert_eq!(is_delivered(&node, "grave").await, [true]);
}
