//! Changes to alerts, by several people at once and under faults.

use futures::TryStreamExt;
use futures::future::join_all;
use rand::{RngExt, SeedableRng};
use spoor_alerts::{AlertFilter, ListedAlert, Reason, Status, TriageChange};
use spoor_model::{ObjectKind, Timestamp};

use crate::fixture::{Cluster, Node, lines, seconds, word_rule};

fn close(reason: Reason) -> TriageChange {
    TriageChange { status: Some(Status::Closed), reason: Some(reason), ..Default::default() }
}

fn with(status: Status) -> AlertFilter {
    AlertFilter { status: Some(status), ..Default::default() }
}

fn cursors(alerts: &[ListedAlert]) -> Vec<String> {
    alerts.iter().map(|alert| alert.cursor.clone()).collect()
}

async fn record(node: &Node, files: usize, lines_in_each: usize) -> Vec<ListedAlert> {
    node.add_rules([word_rule("evil")]).await;
    for file in 0..files {
        node.land(&format!("{file}.log"), &lines("evil", lines_in_each)).await;
    }
    node.list(AlertFilter::default()).await
}

fn pages(node: &Node) -> usize {
    node.catalog.latest().registers("triage/").count()
}

#[tokio::test(start_paused = true)]
async fn no_acknowledged_change_is_lost_doubled_or_half_made_while_pages_split_and_the_leader_dies() {
    for seed in 0..5 {
        let cluster = Cluster::new(seed);
        let nodes = [cluster.start("a").await, cluster.start("b").await, cluster.start("c").await];
        let all = record(&nodes[0], 20, 3).await;
        let (all_cursors, tried) =
            (cursors(&all), parking_lot::Mutex::new(std::collections::BTreeMap::new()));
        let work = async |person: usize| {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed * 3 + person as u64);
            for number in 0..90 {
                let (by, first) = (format!("{person}.{number}"), random.random_range(0..55));
                let chosen = first..first + random.random_range(1..=6);
                let change = match random.random_range(0..3) {
                    0 => close(Reason::Benign),
                    1 => TriageChange { status: Some(Status::Open), ..Default::default() },
                    _ => TriageChange { assignee: Some(person.to_string()), ..Default::default() },
                };
                tried.lock().insert(by.clone(), (chosen.clone(), false));
                let change = TriageChange { comment: Some("x".repeat(4_000)), ..change };
                let outcome = nodes[person].alerts.triage(&all_cursors[chosen.clone()], &by, change).await;
                tried.lock().insert(by, (chosen, outcome.is_ok()));
            }
        };
        let cut_short = async {
            tokio::select! { () = work(0) => {}, () = seconds(10.0 + 3.1 * seed as f64) => {} }
            cluster.kill(&nodes[0]);
        };
        tokio::join!(cut_short, work(1), work(2));

        let find = async |alert: &ListedAlert| {
            nodes[1].alerts.find(&alert.id, AlertFilter::default()).await.unwrap().unwrap()
        };
        let found = join_all(all.iter().map(find)).await;
        for (by, (chosen, is_acknowledged)) in tried.into_inner() {
            let times = |index: usize| found[index].history.iter().filter(|event| event.by == by).count();
            let is_made = is_acknowledged || times(chosen.start) > 0;
            assert!(
                (0..all.len()).all(|index| times(index) == usize::from(is_made && chosen.contains(&index))),
                "{by}"
            );
        }
        for (alert, listed) in found.iter().zip(nodes[2].list(AlertFilter::default()).await) {
            let changes = || alert.history.iter().rev().map(|event| &event.change);
            assert_eq!(listed.status, changes().find_map(|it| it.status).or(Some(Status::Open)));
            assert_eq!(listed.assignee, changes().find_map(|it| it.assignee.clone()));
        }
        assert!(pages(&nodes[1]) > 1);
    }
}

#[tokio::test(start_paused = true)]
async fn noise_counts_a_historical_alert_only_once_it_is_delivered_as_live() {
    let node = Cluster::new(1).start("a").await;
    let source = record(&node, 1, 1).await.remove(0).source;
    node.land_in(&source, "slow.log", &lines("evil", 3), true).await;
    node.land_in(&source, "old.log", &lines("evil", 10), true).await;
    let all = cursors(&node.list(AlertFilter::default()).await);
    node.alerts.triage(&all[3..6], "ann", close(Reason::Benign)).await.unwrap();
    let counts = async || {
        let noise = node.alerts.noise(Timestamp(0)).await.unwrap().remove(0);
        (noise.alerts, noise.open, noise.benign)
    };
    assert_eq!(counts().await, (1, 1, 0));

    let source = node.catalog.latest().source_named(&source).unwrap().source.id;
    let tag = node.catalog.ledger().file(source, "slow.log").await.unwrap().unwrap().file.version.etag;
    // A notification may come twice.
    for _ in 0..2 {
        node.alerts.rules().note_slow_uploads(source, vec![("slow.log".into(), tag.clone())]).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_mins(1)).await;
        assert_eq!(counts().await, (4, 3, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_storm_is_closed_in_one_change_and_counted_as_noise() {
    let node = Cluster::new(1).start("a").await;
    let all = cursors(&record(&node, 2, 10_000).await);
    assert_eq!(node.alerts.triage(&all[1..], "ann", close(Reason::FalsePositive)).await.unwrap(), 19_999);
    node.alerts.triage(&all[7..8], "bob", close(Reason::TruePositive)).await.unwrap();
    assert_eq!(cursors(&node.list(with(Status::Open)).await), all[..1]);
    assert_eq!(cursors(&node.list(with(Status::Closed)).await), all[1..]);
    let noise = node.alerts.noise(Timestamp(0)).await.unwrap().remove(0);
    assert_eq!((noise.alerts, noise.open, noise.true_positive, noise.false_positive), (20_000, 1, 1, 19_998));
    assert_eq!(node.alerts.noise(node.environment.now()).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn forty_people_on_eight_nodes_who_click_at_once_all_get_through() {
    let (cluster, mut nodes) = (Cluster::new(2), Vec::new());
    for number in 0..8 {
        nodes.push(cluster.start(&number.to_string()).await);
    }
    let all = cursors(&record(&nodes[0], 4, 10).await);
    let started = tokio::time::Instant::now();
    let clicks = (0..40).map(|n| nodes[n % 8].alerts.triage(&all[n..=n], "ann", close(Reason::Benign)));
    assert!(join_all(clicks).await.iter().all(Result::is_ok));
    println!("the last took {:?}", started.elapsed());
    assert_eq!(nodes[0].list(with(Status::Closed)).await.len(), 40);
}

#[tokio::test(start_paused = true)]
async fn one_lost_copy_costs_nothing_and_two_hide_no_alert() {
    let cluster = Cluster::new(3);
    let node = cluster.start("a").await;
    let old = cursors(&record(&node, 1, 2).await);
    node.alerts.triage(&old, "ann", close(Reason::Benign)).await.unwrap();
    let copies = node.catalog.latest().registers("triage/").next().unwrap().1.blobs.clone();
    cluster.damage(&copies[0].key(ObjectKind::Blob), |_| Some(b"rubbish".into())).await;
    assert_eq!(node.list(with(Status::Closed)).await.len(), 2);

    cluster.damage(&copies[1].key(ObjectKind::Blob), |_| None).await;
    assert!(node.alerts.list(with(Status::Closed)).await.unwrap().try_next().await.is_err());
    assert!(node.alerts.triage(&old, "ann", close(Reason::Duplicate)).await.is_err());
    node.land("new.log", "evil\n").await;
    let open = cursors(&node.list(with(Status::Open)).await);
    node.alerts.triage(&open[2..], "ann", close(Reason::Benign)).await.unwrap();
    let statuses = Vec::from_iter(node.list(AlertFilter::default()).await.iter().map(|alert| alert.status));
    assert_eq!(statuses, [None, None, Some(Status::Closed)]);
}

#[tokio::test(start_paused = true)]
async fn history_goes_once_its_alerts_have_expired() {
    let cluster = Cluster::with_one_clock(4);
    let node = cluster.start("a").await;
    node.alerts.triage(&cursors(&record(&node, 1, 2).await), "ann", close(Reason::Benign)).await.unwrap();
    node.alerts.set_retention_days(Some(1)).await.unwrap();
    seconds(1_300.0).await;
    assert_eq!(pages(&node), 1);
    cluster.skip_ahead(3.0 * 86_400.0);
    seconds(1_900.0).await;
    assert_eq!(pages(&node), 0);
}
