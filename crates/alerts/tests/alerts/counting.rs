//! Each match counts once, and a counting rule alerts exactly when it should.

mod cases;
mod debts;
mod denied;
mod edits;
mod growth;
mod history;
mod model;
mod moved;
mod older_lines;
mod readings;
mod removed;
mod rereading;
mod rig;
mod saves;
mod shards;
mod spellings;
mod spill;
mod upgrade;

use spoor_alerts::{AlertFilter, DestinationKind};

use crate::fixture::{Cluster, seconds};

pub const RULE: &str =
    "id: guessing\ntitle: Guessing\nwindow: 5m\nquery: 'failed | count by user | where count >= 3'\n";

pub fn failure(user: &str, second: usize) -> String {
    format!("{{\"time\":\"2026-03-01T10:00:{second:02}Z\",\"user\":\"{user}\",\"outcome\":\"failed\"}}\n")
}

/// Users with three failures must alert once, and those with two must not: a double count would show.
#[tokio::test(start_paused = true)]
async fn counts_survive_crashes_and_two_owners() {
    for seed in 0..10 {
        let cluster = Cluster::new(seed);
        let mut nodes = vec![cluster.start("a0").await, cluster.start("b0").await];
        nodes[0].add_rules([RULE.to_owned()]).await;
        nodes[0].add_destination("hook", DestinationKind::Webhook).await;
        let mut doubles: Vec<_> = nodes.iter().map(|node| cluster.double(node)).collect();
        for round in 0..30 {
            let (user, attempt) = (round % 10, round / 10);
            let text = failure(&format!("thrice{user}"), 9 - attempt)
                + &if attempt < 2 { failure(&format!("twice{user}"), attempt) } else { String::new() };
            nodes[round % 2].land(&format!("{round}.json"), &text).await;
            if round % 7 == 3 {
                seconds((seed as usize + round) as f64 % 10.0 * 0.04).await;
                cluster.kill(&nodes.remove(0));
                doubles.remove(0).abort();
                nodes.push(cluster.start(&format!("n{round}")).await);
                doubles.push(cluster.double(&nodes[1]));
            }
        }
        seconds(30.0).await;
        let alerts = nodes[0].list(AlertFilter::default()).await;
        let windows = alerts.iter().map(|alert| alert.window.as_ref().unwrap());
        let mut found: Vec<_> =
            windows.map(|window| (window.group[0].1.clone(), window.value as u32)).collect();
        found.sort();
        assert_eq!(
            found,
            (0..10).map(|user| (format!("thrice{user}"), 3)).collect::<Vec<_>>(),
            "seed {seed}"
        );
        assert_eq!(
            nodes[0].all_ids().await,
            cluster.receiver.ids("hook").into_iter().collect(),
            "seed {seed}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_must_close_first_is_judged_with_no_further_commit() {
    let node = Cluster::new(1).start("a").await;
    node.add_rules([RULE.replace(">= 3", "< 2")]).await;
    node.land("a.json", &(failure("once", 1) + &failure("twice", 1) + &failure("twice", 2))).await;
    seconds(1_200.0).await;
    let alerts = node.list(AlertFilter::default()).await;
    assert_eq!(alerts.iter().map(|it| &it.window.as_ref().unwrap().group[0].1).collect::<Vec<_>>(), ["once"]);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_jumps_neither_closes_a_window_nor_empties_it() {
    for (condition, ahead, alerts) in [("< 3", 300.0, 0), (">= 3", 2.0 * 86_400.0, 1)] {
        let cluster = Cluster::new(1);
        let node = cluster.start("a").await;
        node.add_rules([RULE.replace(">= 3", condition)]).await;
        for second in 0..3 {
            node.land(&format!("{second}.json"), &failure("ann", second)).await;
            seconds(5.0).await;
            cluster.skip_ahead(ahead);
            node.land(&format!("other{second}.json"), &failure("bob", 1).repeat(4)).await;
            seconds(100.0).await;
        }
        seconds(1_200.0).await;
        let mut found = node.list(AlertFilter::default()).await;
        found.retain(|alert| alert.window.as_ref().unwrap().group[0].1 == "ann");
        assert_eq!(found.len(), alerts, "{condition}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_closes_although_no_node_lives_as_long() {
    let cluster = Cluster::new(1);
    let mut node = cluster.start("first").await;
    node.add_rules([RULE.replace(">= 3", "< 2")]).await;
    node.land("a.json", &failure("once", 1)).await;
    for life in 0..10 {
        seconds(100.0).await;
        cluster.kill(&node);
        node = cluster.start(&format!("n{life}")).await;
    }
    assert_eq!(node.list(AlertFilter::default()).await.len(), 1);
}
