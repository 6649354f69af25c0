//! Stands in for the load balancer in front of a cluster.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use reqwest::StatusCode;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::harness::{Client, Refused};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CHECK_PATIENCE: Duration = Duration::from_secs(1);
/// Overloaded nodes fail their checks too, and endless retries would keep them overloaded.
const RETRIES: usize = 3;

pub struct Balancer {
    nodes: Vec<(Client, watch::Receiver<bool>)>,
    turn: AtomicUsize,
    pub patience: Duration,
    _checks: JoinSet<()>,
}

impl Balancer {
    pub fn start(urls: Vec<String>, token: Option<String>, patience: Duration) -> Balancer {
        let mut checks = JoinSet::new();
        let watched = |url| {
            let (client, (health, healthy)) =
                (Client::new(url).with_token(token.clone()), watch::channel(true));
            checks.spawn(check_health(client.clone(), health));
            (client, healthy)
        };
        let nodes = urls.into_iter().map(watched).collect();
        Balancer { nodes, turn: AtomicUsize::new(0), patience, _checks: checks }
    }

    /// Calls the next healthy node, and another if that one is lost before it has answered.
    pub async fn call<T, Call: Future<Output = anyhow::Result<T>>>(
        &self,
        call: impl Fn(Client) -> Call,
    ) -> anyhow::Result<T> {
        let attempts = async {
            for _ in 0..RETRIES {
                let (client, mut healthy) = self.choose();
                let was_healthy = *healthy.borrow();
                tokio::select! {
                    answer = call(client) => if !answer.as_ref().is_err_and(node_is_lost) { return answer },
                    _ = healthy.wait_for(|healthy| !healthy), if was_healthy => {}
                }
            }
            call(self.choose().0).await
        };
        timeout(self.patience, attempts).await.context("no answer came")?
    }

    /// If none is healthy, any.
    fn choose(&self) -> (Client, watch::Receiver<bool>) {
        let in_turn = || &self.nodes[self.turn.fetch_add(1, Ordering::Relaxed) % self.nodes.len()];
        let mut round = std::iter::repeat_with(in_turn).take(self.nodes.len());
        round.find(|(_, healthy)| *healthy.borrow()).unwrap_or_else(in_turn).clone()
    }
}

fn node_is_lost(error: &anyhow::Error) -> bool {
    error.is::<reqwest::Error>() || has_status(error, StatusCode::SERVICE_UNAVAILABLE)
}

pub fn has_status(error: &anyhow::Error, status: StatusCode) -> bool {
    error.downcast_ref::<Refused>().is_some_and(|refused| refused.status == status)
}

/// One slow check is often only a slow read of the bucket, so it takes two in a row.
async fn check_health(client: Client, health: watch::Sender<bool>) {
    let passes = || async { timeout(CHECK_PATIENCE, client.is_ready()).await.unwrap_or(false) };
    loop {
        health.send_replace(passes().await || passes().await);
        sleep(CHECK_INTERVAL).await;
    }
}
