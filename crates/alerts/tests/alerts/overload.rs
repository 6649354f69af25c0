//! Receivers that are slow, silent or limited.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use spoor_alerts::DestinationKind::{Slack, Webhook};
use spoor_alerts::{Outcome, Request, Sender};
use tokio::time::{Instant, sleep_until};

use crate::fixture::{Cluster, Node, Receiver, lines, seconds, word_rule};

const TIMEOUT: Duration = Duration::from_secs(15);

async fn no_answer() -> Outcome {
    tokio::time::sleep(TIMEOUT).await;
    Outcome::Unanswered { reason: "timed out".into() }
}

/// It never answers a request whose URL or body holds `hang`.
struct Silent(Arc<Receiver>);

impl Sender for Silent {
    fn send(&self, request: Request) -> BoxFuture<'_, Outcome> {
        let hangs = request.url.contains("hang") || String::from_utf8_lossy(&request.body).contains("hang");
        if hangs { Box::pin(no_answer()) } else { self.0.send(request) }
    }
}

/// It needs so long for each message, and also works on those that nobody waits for any more.
struct OneWorker {
    receiver: Arc<Receiver>,
    needs: Duration,
    free_at: Mutex<Instant>,
}

impl Sender for OneWorker {
    fn send(&self, request: Request) -> BoxFuture<'_, Outcome> {
        let mut free_at = self.free_at.lock();
        *free_at = Instant::now().max(*free_at) + self.needs;
        let done_at = *free_at;
        Box::pin(async move {
            if done_at > Instant::now() + TIMEOUT {
                return no_answer().await;
            }
            sleep_until(done_at).await;
            self.receiver.send(request).await
        })
    }
}

/// Also gives a log with so many lines for each rule but `rare`.
async fn with_rules(cluster: &Cluster, word: &str, rules: u32, each: usize) -> (Node, String) {
    let (node, words) =
        (cluster.start("a").await, Vec::from_iter((0..rules).map(|at| format!("{word}{at}"))));
    node.add_rules(words.iter().map(|word| word_rule(word)).chain([word_rule("rare")])).await;
    (node, words.iter().map(|word| lines(word, each)).collect())
}

#[tokio::test(start_paused = true)]
async fn destinations_that_hang_in_a_storm_hold_up_no_other() {
    let mut cluster = Cluster::new(1);
    (cluster.cores, cluster.config.sender) = (1, Arc::new(Silent(cluster.receiver.clone())));
    let (node, storm) = with_rules(&cluster, "noisy", 4, 8_000).await;
    for name in ["hang1", "hang2", "hang3", "hang4", "alive"] {
        node.add_destination(name, Webhook).await;
    }
    node.land("storm.log", &storm).await;
    seconds(1.0).await;
    node.land("rare.log", "rare").await;
    seconds(2.0).await;
    assert!(cluster.receiver.requests("alive").iter().any(|it| it.body["data"]["rule"] == "rare"));
    seconds(5.0).await;
    assert_eq!(cluster.receiver.ids("alive").len(), 32_001);
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_falls_behind_is_sent_less_until_it_has_caught_up() {
    for (rules, needs) in [(30, 3), (200, 3), (30, 10)] {
        let mut cluster = Cluster::new(1);
        let (receiver, free_at) = (cluster.receiver.clone(), Instant::now().into());
        cluster.config.sender = Arc::new(OneWorker { receiver, needs: Duration::from_secs(needs), free_at });
        let (node, log) = with_rules(&cluster, "sign", rules, 1).await;
        node.add_destination("tickets", Webhook).await;
        node.land("a.log", &log).await;
        seconds(4.0 * f64::from(rules) * needs as f64).await;
        assert_eq!(node.status_of("tickets").await.backlog, 0, "{rules} rules, {needs} s");
    }
}

#[tokio::test(start_paused = true)]
async fn messages_that_get_no_answer_hold_up_no_other_rule() {
    let mut cluster = Cluster::new(1);
    cluster.config.sender = Arc::new(Silent(cluster.receiver.clone()));
    let (node, log) = with_rules(&cluster, "hang", 8, 1).await;
    node.add_destination("soc", Webhook).await;
    node.land("a.log", &log).await;
    seconds(20.0).await;
    for round in 1..=20 {
        node.land(&format!("{round}.log"), "rare").await;
        seconds(2.0).await;
        assert_eq!(cluster.receiver.ids("soc").len(), round);
    }
}

#[tokio::test(start_paused = true)]
async fn a_firewall_that_is_silent_about_the_text_of_many_rules_is_no_overload() {
    let mut cluster = Cluster::new(1);
    cluster.config.sender = Arc::new(Silent(cluster.receiver.clone()));
    let (node, log) = with_rules(&cluster, "sign", 30, 1).await;
    node.add_destination("soc", Webhook).await;
    node.land("a.log", &log.replace('\n', " hang\n")).await;
    seconds(20.0).await;
    node.land("rare.log", "rare").await;
    seconds(100.0).await;
    assert!(cluster.receiver.requests("soc").iter().any(|it| it.body["data"]["rule"] == "rare"));
    seconds(210.0).await;
    assert_eq!(node.status_of("soc").await.delivered, 31);
}

#[tokio::test(start_paused = true)]
async fn the_message_without_text_passes_a_rate_limit() {
    for (kind, every) in [(Webhook, 1), (Slack, 1), (Webhook, 10)] {
        let (cluster, open_at, every) =
            (Cluster::new(1), Cell::new(Instant::now()), Duration::from_secs(every));
        cluster.receiver.answer(move |request| {
            if request.at < open_at.get() {
                return Outcome::Doubtful { reason: "429".into(), retry_after: Some(every) };
            }
            open_at.set(request.at + every);
            match request.body.to_string().contains("jndi") {
                true => Outcome::Rejected { reason: "403".into() },
                false => Outcome::Accepted,
            }
        });
        let (node, _) = with_rules(&cluster, "", 0, 0).await;
        node.add_destination("soc", kind).await;
        node.land("a.log", "rare ${jndi:ldap}\n").await;
        seconds(120.0).await;
        assert_eq!(node.status_of("soc").await.delivered, 1, "{kind:?} {every:?}");
    }
}
