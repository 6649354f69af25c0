//! Sources that are added and changed while other things go on.

use std::io::Write;
use std::sync::Arc;

use futures::FutureExt;
use spoor_model::{Overwrites, SourceSettings, TimeRange};
use tokio::sync::watch;

use crate::cluster::{Cluster, LOGS, eventually};

fn excluding(glob: &str) -> SourceSettings {
    SourceSettings { exclude: vec![glob.into()], ..Default::default() }
}

/// One node, and a gate that tells when a job has come to its commit, which waits until the gate says `false`.
pub async fn with_held_commits() -> (Cluster, watch::Sender<Option<bool>>) {
    let (mut cluster, gate) = (Cluster::of(0).await, watch::Sender::new(None));
    let own = gate.clone();
    cluster
        .add_node(|config| {
            config.publish = Arc::new(move |catalog, command| {
                own.send_modify(|held| _ = held.get_or_insert(true));
                let mut gate = own.subscribe();
                async move {
                    drop(gate.wait_for(|held| *held == Some(false)).await);
                    catalog.commit(command).await
                }
                .boxed()
            })
        })
        .await;
    (cluster, gate)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_to_index_again_reaches_files_in_flight() {
    let (cluster, gate) = with_held_commits().await;
    cluster.put("a", "evil\n").await;
    let source = cluster.add_source().await.id;
    eventually(async || gate.borrow().is_some()).await;
    cluster.add_rule("evil").await;
    cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
    gate.send_replace(Some(false));
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [("a".to_owned(), 1, true)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exclusion_reaches_files_that_are_queued_or_in_flight() {
    let (cluster, gate) = with_held_commits().await;
    cluster.put("private", "x\n").await;
    cluster.put("public", "x\n").await;
    cluster.add_source().await;
    eventually(async || gate.borrow().is_some()).await;
    let indexer = &cluster.node().indexer;
    indexer.update_source("logs", excluding("private")).await.unwrap();
    gate.send_replace(Some(false));
    cluster.settle().await;
    eventually(async || indexer.pending_files().await.unwrap().is_empty()).await;
    assert!(cluster.ledger().await.into_keys().eq(["public"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_moves_to_the_source_that_it_was_excluded_for() {
    let cluster = Cluster::of(1).await;
    cluster.put("web/1", "x\n").await;
    cluster.put("dns/2", "x\n").await;
    cluster.add_source().await;
    cluster.settle().await;
    let indexer = &cluster.node().indexer;
    indexer.update_source("logs", excluding("web/*")).await.unwrap();
    indexer.add_source("web", &format!("{LOGS}/web"), Default::default()).await.unwrap();
    cluster.settle().await;
    assert!(cluster.ledger().await.into_keys().eq(["1", "dns/2"]));
    assert_eq!(cluster.files_indexed().await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_neither_of_two_sources_excludes_is_in_one() {
    let cluster = Cluster::of(1).await;
    let indexer = &cluster.node().indexer;
    cluster.put("web/a.log", "x\n").await;
    indexer.add_source("all", LOGS, excluding("*.log")).await.unwrap();
    indexer.add_source("web", &format!("{LOGS}/web"), Default::default()).await.unwrap();
    cluster.add_rule("evil").await;
    cluster.put("web/b.txt", "evil\n").await;
    cluster.put("web2/c.txt", "x\n").await;
    cluster.settle().await;
    assert!(cluster.ledger().await.into_keys().eq(["a.log", "b.txt", "web2/c.txt"]));
    assert_eq!(cluster.alerts().await, [("b.txt".to_owned(), 1, false)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_and_its_list_of_old_files_come_in_one_commit() {
    let cluster = Cluster::of(1).await;
    let mut snapshots = cluster.node().catalog.changes();
    let has_list =
        async { snapshots.wait_for(|it| it.register("baseline/logs").is_some()).await.unwrap().clone() };
    let (first, _) = tokio::join!(has_list, cluster.add_source());
    assert!(first.source_named("logs").is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn two_changes_at_one_moment_both_take_effect() {
    let cluster = Cluster::of(2).await;
    cluster.add_source().await;
    let change = async |node: usize, change: fn(&mut SourceSettings)| {
        let changed = |settings: &SourceSettings| {
            let mut settings = settings.clone();
            change(&mut settings);
            Ok::<_, spoor_indexer::Error>(settings)
        };
        cluster.nodes[node].indexer.change_source("logs", changed).await.unwrap();
    };
    tokio::join!(change(0, |it| it.retention_days = Some(9)), change(1, |it| it.exclude.push("x".into())));
    let snapshot = cluster.node().catalog.confirmed().await.unwrap();
    let expected = SourceSettings { retention_days: Some(9), ..excluding("x") };
    assert_eq!(snapshot.source_named("logs").unwrap().source.settings, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_moves_to_another_source_has_no_match_recorded_again() {
    let cluster = Cluster::of(1).await;
    let indexer = &cluster.node().indexer;
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    cluster.put("web/a.log", "evil\nevil odd\n").await;
    cluster.settle().await;
    indexer.update_source("logs", excluding("web/*.log")).await.unwrap();
    indexer.add_source("web", &format!("{LOGS}/web"), excluding("*.txt")).await.unwrap();
    // It is older than neither source, so no list of old files has it.
    cluster.put("web/b.txt", "evil odd\n").await;
    cluster.settle().await;
    cluster.add_rule("odd").await;
    indexer.update_source("logs", excluding("web/*")).await.unwrap();
    indexer.update_source("web", Default::default()).await.unwrap();
    cluster.settle().await;
    assert!(cluster.ledger().await.into_keys().eq(["a.log", "b.txt"]));
    let expected =
        [("b.txt", 1, true), ("web/a.log", 1, false), ("web/a.log", 2, false), ("web/b.txt", 1, false)];
    assert_eq!(cluster.alerts().await, expected.map(|(file, record, old)| (file.to_owned(), record, old)));
}

/// The alerts of a file that matched `evil`, moved, met the rules `since`, and was indexed again.
async fn alerts_after_move_and_reindex(since: &[&str]) -> usize {
    let cluster = Cluster::of(1).await;
    let indexer = &cluster.node().indexer;
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    cluster.put("web/a", "evil odd\n").await;
    cluster.settle().await;
    indexer.update_source("logs", excluding("web/*")).await.unwrap();
    for word in since {
        cluster.add_rule(word).await;
    }
    let web = indexer.add_source("web", &format!("{LOGS}/web"), Default::default()).await.unwrap();
    cluster.settle().await;
    indexer.reindex(web.id, TimeRange::ALL).await.unwrap();
    cluster.settle().await;
    cluster.alerts().await.len()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_has_moved_has_no_match_recorded_again_when_it_is_indexed_again() {
    assert_eq!(alerts_after_move_and_reindex(&[]).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_has_alerted_in_two_sources_has_no_match_recorded_again() {
    assert_eq!(alerts_after_move_and_reindex(&["odd"]).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_has_grown_on_its_way_to_another_source_alerts_for_its_new_lines_alone() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let (indexer, url) = (&cluster.node().indexer, folder.path().to_str().unwrap());
    std::fs::create_dir(folder.path().join("web")).unwrap();
    std::fs::write(folder.path().join("web/z.gz"), "").unwrap();
    let mut log = std::fs::File::create(folder.path().join("web/a.log")).unwrap();
    cluster.add_rule("evil").await;
    indexer.add_source("all", url, excluding("*.gz")).await.unwrap();
    indexer.add_source("web", &format!("{url}/web"), excluding("*.log")).await.unwrap();
    log.write_all(b"evil\n").unwrap();
    cluster.settle().await;
    indexer.update_source("all", excluding("web/*")).await.unwrap();
    log.write_all(b"evil\n").unwrap();
    indexer.update_source("web", Default::default()).await.unwrap();
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [("a.log".to_owned(), 2, false), ("web/a.log".to_owned(), 1, false)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_files_of_a_removed_source_alert_only_for_new_lines_in_the_source_around_it() {
    tokio::join!(take_over_a_removed_source(Overwrites::Merge), take_over_a_removed_source(Overwrites::Keep));
}

async fn take_over_a_removed_source(overwrites: Overwrites) {
    let cluster = Cluster::of(1).await;
    let indexer = &cluster.node().indexer;
    cluster.add_rule("evil").await;
    indexer.add_source("logs", LOGS, excluding("web/*")).await.unwrap();
    indexer.add_source("web", &format!("{LOGS}/web"), Default::default()).await.unwrap();
    for key in ["grows", "rewritten", "same"] {
        cluster.put(&format!("web/{key}"), "evil\nodd\n").await;
    }
    cluster.settle().await;
    indexer.remove_source("web").await.unwrap();
    cluster.add_rule("odd").await;
    cluster.put("web/grows", "evil\nodd\nevil\n").await;
    cluster.put("web/rewritten", "fine\nevil\n").await;
    cluster.put("web/unseen", "evil\n").await;
    let outer =
        indexer.update_source("logs", SourceSettings { overwrites, ..Default::default() }).await.unwrap();
    let paged = [("grows", 1), ("rewritten", 1), ("same", 1), ("web/grows", 3), ("web/unseen", 1)];
    let mut expected = Vec::from(paged.map(|(file, record)| (file.to_owned(), record, false)));
    expected.extend(["web/grows", "web/same"].map(|file| (file.to_owned(), 2, true)));
    // With no times, nothing shows that the rewritten file's line is the old one.
    expected.extend((overwrites == Overwrites::Keep).then(|| ("web/rewritten".to_owned(), 2, false)));
    expected.sort();
    for _ in 0..2 {
        cluster.settle().await;
        assert_eq!(cluster.alerts().await, expected, "{overwrites:?}");
        indexer.reindex(outer.id, TimeRange::ALL).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_list_of_exclusions_keeps_those_that_hide_an_index_until_it_is_deleted() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let (indexer, url) = (&cluster.node().indexer, folder.path().to_str().unwrap());
    for key in ["i[d]x/catalog/head", "i[d]x/audit/a", r"i\z/catalog/head", r"i\z/audit/a", "other/a"] {
        std::fs::create_dir_all(folder.path().join(key).parent().unwrap()).unwrap();
        std::fs::write(folder.path().join(key), "x\n").unwrap();
    }
    indexer.add_source("logs", url, excluding("**")).await.unwrap();
    for area in ["i[d]x", r"i\z", "other"] {
        let area = format!("{url}/{area}");
        spoor_indexer::exclude_former_index(&cluster.node().catalog, &Default::default(), &area)
            .await
            .unwrap();
    }
    let source = indexer.update_source("logs", excluding("*.bak")).await.unwrap();
    assert_eq!(source.settings.exclude.len(), 3, "{source:?}");
    cluster.settle().await;
    assert_eq!(Vec::from_iter(cluster.ledger().await.into_keys()), ["other/a"]);

    ["i[d]x", r"i\z"].iter().for_each(|area| std::fs::remove_dir_all(folder.path().join(area)).unwrap());
    assert_eq!(indexer.update_source("logs", excluding("*.bak")).await.unwrap().settings.exclude, ["*.bak"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exclusion_that_takes_a_file_for_a_folder_can_be_replaced() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let (indexer, url) = (&cluster.node().indexer, folder.path().to_str().unwrap());
    std::fs::write(folder.path().join("k.log"), "x\n").unwrap();
    indexer.add_source("logs", url, excluding("k.log/**")).await.unwrap();
    assert_eq!(indexer.update_source("logs", excluding("*.bak")).await.unwrap().settings.exclude, ["*.bak"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_source_leaves_out_any_index_that_lies_in_it() {
    use object_store::ObjectStoreExt;
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    cluster.node().catalog.confirmed().await.unwrap();
    let head = cluster.index.get(&"catalog/head".into()).await.unwrap().bytes().await.unwrap();
    for (key, bytes) in
        [("old/catalog/head", &head[..]), ("old/audit/a", b"x\n"), ("web/catalog/head", b"x\n")]
    {
        std::fs::create_dir_all(folder.path().join(key).parent().unwrap()).unwrap();
        std::fs::write(folder.path().join(key), bytes).unwrap();
    }
    let url = folder.path().to_str().unwrap();
    cluster.node().indexer.add_source("logs", url, Default::default()).await.unwrap();
    cluster.settle().await;
    assert_eq!(Vec::from_iter(cluster.ledger().await.into_keys()), ["web/catalog/head"]);
}
