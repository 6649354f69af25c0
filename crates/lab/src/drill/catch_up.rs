//! Waits until the cluster has done all that is owed by now.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use anyhow::{bail, ensure};
use futures::future::try_join_all;

use super::clients::{Clients, any_of, keep_trying};
use super::history::{Entry, Event, Found, Match};

/// Every alert must be recorded and, unless it is historical, delivered. Then each of `nodes` must give every
/// line, in a complete answer.
pub async fn catch_up(clients: &Clients, nodes: &[usize], patience: Duration) -> anyhow::Result<()> {
    let deadline = tokio::time::Instant::now() + patience;
    let (mut alerts, mut lines) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for entry in clients.history.entries().iter() {
        match &entry.event {
            Event::Owed(owed) => alerts.push(owed.clone()),
            Event::Wrote { source, lines: new, .. } => {
                lines.entry(source.clone()).or_default().extend(new.clone())
            }
            _ => {}
        }
    }
    let alerted = async || {
        follow_alerts(clients, any_of(nodes)).await?;
        have_arrived(&alerts, &clients.history.entries())
    };
    keep_trying(patience, alerted).await?;
    let left = deadline.saturating_duration_since(tokio::time::Instant::now());
    let questions = nodes.iter().flat_map(|&node| lines.iter().map(move |owed| (node, owed)));
    let searches = questions.map(|(node, (source, owed))| {
        keep_trying(left, async move || finds(clients, node, source, owed).await)
    });
    try_join_all(searches).await.map(drop)
}

async fn follow_alerts(clients: &Clients, node: usize) -> anyhow::Result<()> {
    let cursor = clients.history.entries().iter().rev().find_map(|entry| match &entry.event {
        Event::Listed(alerts) => Some(alerts.last()?.cursor.clone()),
        _ => None,
    });
    let start = clients.history.now();
    let alerts = clients.alerts(node, cursor.as_deref()).await?;
    clients.history.record(start, Event::Listed(alerts));
    Ok(())
}

fn have_arrived(owed: &[Match], history: &[Entry]) -> anyhow::Result<()> {
    let (mut listed, mut delivered) = (HashMap::new(), HashSet::new());
    for entry in history {
        match &entry.event {
            Event::Listed(alerts) => listed.extend(alerts.iter().map(|alert| (alert.matched(), &alert.id))),
            Event::Delivered(ids) => delivered.extend(ids),
            _ => {}
        }
    }
    let unrecorded: Vec<_> = owed.iter().filter(|it| !listed.contains_key(it)).collect();
    ensure!(
        unrecorded.is_empty(),
        "{} alerts are not recorded, such as {:?}",
        unrecorded.len(),
        unrecorded[0]
    );
    let unsent: Vec<_> = owed.iter().filter(|it| !it.historical && !delivered.contains(listed[it])).collect();
    ensure!(unsent.is_empty(), "{} alerts are not delivered, such as {:?}", unsent.len(), unsent[0]);
    Ok(())
}

async fn finds(clients: &Clients, node: usize, source: &str, owed: &[String]) -> anyhow::Result<()> {
    let Found::Lines(found) = clients.search(node, source, false).await? else {
        bail!("no lines were asked for")
    };
    let found: HashSet<_> = found.iter().collect();
    let lacking: Vec<_> = owed.iter().filter(|line| !found.contains(line)).collect();
    ensure!(lacking.is_empty(), "node {node} lacks {} lines, such as {}", lacking.len(), lacking[0]);
    Ok(())
}
