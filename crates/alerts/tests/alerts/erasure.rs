//! Lines leave their alerts while counting and delivery still have a use for those.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::StreamExt;
use object_store::ObjectStoreExt;
use spoor_alerts::{AlertFilter, DestinationKind, OwnMatches, Searched};
use spoor_catalog::{Command, FileEntry, FileFacts, FileFailure, FileOutcome, PublishedFile, Succession};
use spoor_model::{FileId, FileRef, SourceSettings, TimeRange, Timestamp};

use crate::counting::{RULE, failure};
use crate::fixture::{Cluster, Landing, Node, seconds};
use crate::triage::comment;

/// Leaves the file with the other text, and ends an order to index it again.
pub async fn erase(node: &Node, key: &str, rest: &str) {
    let source = node.catalog.latest().source_named("logs").unwrap().source.id;
    let entry = node.catalog.confirmed_ledger().await.unwrap().file(source, key).await.unwrap().unwrap();
    node.land(key, rest).await;
    dismiss(node, &entry).await;
}

async fn dismiss(node: &Node, entry: &FileEntry) {
    let source = entry.file.source;
    node.alerts.rules().note_dismissal(&[(entry, OwnMatches::without_copy(entry))]).await.unwrap();
    let as_of = node.catalog.commit(Command::Reindex { source, time: TimeRange::ALL }).await.unwrap().seq;
    node.catalog.commit(Command::CountReindexing { source, as_of, files: 0 }).await.unwrap();
    seconds(120.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_line_leaves_every_alert_that_shows_it_and_those_are_still_delivered() {
    let (mut cluster, fails) = (Cluster::new(1), Arc::new(AtomicBool::new(true)));
    let (search, is_failing) = (cluster.config.search.clone(), fails.clone());
    cluster.config.search = Arc::new(move |what, time| match is_failing.load(Relaxed) {
        true => futures::stream::iter([Searched::Gap(time, "no store".into())]).boxed(),
        false => search(what, time),
    });
    let node = cluster.start("a").await;
    node.add_rules([RULE.to_owned(), "id: any\nquery: user=*".to_owned()]).await;
    node.add_destination("hook", DestinationKind::Webhook).await;
    cluster.receiver.fail_if(|_| true);
    let burst = |user| String::from_iter((1..=3).map(|second| failure(user, second)));
    node.land("a.json", &(burst("hunter2") + &burst("ann"))).await;
    seconds(60.0).await;
    let list = async || node.list(AlertFilter::default()).await;
    let before = list().await;
    assert_eq!(before.len(), 8);

    erase(&node, "a.json", &burst("ann")).await;
    assert_eq!(list().await, before, "a search that fails proves nothing");
    fails.store(false, Relaxed);
    seconds(120.0).await;
    for (old, new) in before.iter().zip(list().await) {
        assert_eq!((&old.id, &old.cursor), (&new.id, &new.cursor));
        assert_eq!(*old == new, !old.raw.contains("hunter2"));
        assert_eq!(node.alerts.find(&old.id, AlertFilter::default()).await.unwrap(), Some(new));
    }
    cluster.receiver.fail_if(|_| false);
    assert_eq!(node.drained("hook").await.delivered, 8);
    let mut sent = cluster.receiver.requests("hook").into_iter().filter(|it| it.accepted);
    assert!(sent.all(|it| !it.body.to_string().contains("hunter2")));

    node.land("a.json", &(burst("hunter2") + &burst("ann"))).await;
    seconds(60.0).await;
    assert_eq!(list().await.len(), 8, "neither the erased lines nor the others alert again");
}

#[tokio::test(start_paused = true)]
async fn a_namesake_that_shares_its_batch_keeps_its_alerts_though_no_search_finds_its_lines() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    node.add_rules(["id: any\nquery: user=*".to_owned()]).await;
    let mut entries = Vec::new();
    for (key, user) in [("app.log.2", "hunter2"), ("app.log.1", "ann"), ("app.log.3", "bob")] {
        node.land(key, &failure(user, 1)).await;
        let source = node.catalog.latest().source_named("logs").unwrap().source.id;
        entries.extend(node.catalog.confirmed_ledger().await.unwrap().file(source, key).await.unwrap());
        node.land(key, &failure("", 1).replace("user", "nobody")).await;
    }
    entries[0].alerts = entries.iter().flat_map(|it| it.alerts.clone()).collect();
    dismiss(&node, &entries[0]).await;
    let alerts = node.list(AlertFilter::default()).await;
    let erased = Vec::from_iter(alerts.iter().filter(|it| it.raw == "(erased)").map(|it| &it.file));
    assert_eq!((alerts.len(), erased), (3, vec![&"app.log.2".to_owned()]));
}

/// Two lines alert in `a.json`. The file keeps ann's, and no search finds either.
async fn with_a_kept_line(cluster: &Cluster) -> (Node, FileEntry) {
    let node = cluster.start("a").await;
    node.add_rules(["id: any\nquery: user=*".to_owned()]).await;
    node.land("a.json", &(failure("hunter2", 1) + &failure("ann", 2))).await;
    let source = node.catalog.latest().source_named("logs").unwrap().source.id;
    let entry = node.catalog.confirmed_ledger().await.unwrap().file(source, "a.json").await.unwrap().unwrap();
    node.land("a.json", "").await;
    (node, entry)
}

async fn erased(node: &Node) -> Vec<bool> {
    node.list(AlertFilter::default()).await.iter().map(|it| it.raw == "(erased)").collect()
}

#[tokio::test(start_paused = true)]
async fn a_line_keeps_its_alert_for_as_long_as_a_search_for_it_is_partial() {
    let (mut cluster, is_denied) = (Cluster::new(1), Arc::new(AtomicBool::new(true)));
    let (search, denied) = (cluster.config.search.clone(), is_denied.clone());
    // As the index does, it offers the unreadable block only to a search for its words.
    cluster.config.search = Arc::new(move |what, time| {
        let mut hidden = what.clone();
        hidden.source.0 += 1;
        let gap = move |_| Searched::Gap(TimeRange::at(time.from), "denied".into());
        search(what, time).chain(search(hidden, time).map(gap).take(denied.load(Relaxed).into())).boxed()
    });
    let (node, entry) = with_a_kept_line(&cluster).await;
    node.land_under(Some(Default::default()), "other", ("a.json", 0), &failure("ann", 2), Landing::Live)
        .await;
    dismiss(&node, &entry).await;
    assert_eq!(erased(&node).await, [true, false]);
    is_denied.store(false, Relaxed);
    seconds(600.0).await;
    assert_eq!(erased(&node).await, [true, true], "the erasure goes on by itself");
    assert_eq!(node.catalog.latest().registers("alert-erasures").count(), 0);
}

#[tokio::test(start_paused = true)]
async fn so_it_does_while_a_file_that_may_have_taken_it_has_lost_its_lines() {
    for has_taken_lines in [true, false] {
        let cluster = Cluster::new(1);
        let (node, entry) = with_a_kept_line(&cluster).await;
        let mut gap = PublishedFile {
            file: FileRef { id: FileId(7), key: "b.json".into(), ..entry.file.clone() },
            replaces: None,
            facts: FileFacts { lost: Some(entry.time()), ..Default::default() },
            outcome: FileOutcome::Failed(FileFailure::LinesLost),
            alerts: Vec::new(),
            log: None,
        };
        gap.log = has_taken_lines.then(|| Succession { alerts: entry.alerts.clone(), ..Default::default() });
        let publish = Command::Publish { files: vec![gap], segments: Vec::new(), alerts: Vec::new() };
        node.catalog.commit(publish).await.unwrap();
        dismiss(&node, &entry).await;
        assert_eq!(erased(&node).await, [!has_taken_lines; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_has_moved_to_a_source_within_its_own_keeps_its_alert() {
    let cluster = Cluster::new(1);
    let (node, entry) = with_a_kept_line(&cluster).await;
    let settings = SourceSettings { exclude: vec!["inner/**".into()], ..Default::default() };
    node.catalog
        .commit(Command::UpdateSource { id: entry.file.source, replaces: Box::default(), settings })
        .await
        .unwrap();
    let (name, url, added_at) = ("inner".into(), "s3://logs/inner".into(), Timestamp(0));
    node.catalog
        .commit(Command::AddSource { name, url, added_at, settings: Default::default() })
        .await
        .unwrap();
    node.land_under(Some(Default::default()), "inner", ("a.json", 0), &failure("ann", 2), Landing::Live)
        .await;
    dismiss(&node, &entry).await;
    assert_eq!(erased(&node).await, [true, false]);
}

#[tokio::test(start_paused = true)]
async fn the_comments_on_an_erased_line_s_alert_go_too() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    node.add_rules(["id: any\nquery: user=*".to_owned()]).await;
    node.land("a.json", &(failure("ann", 1) + &failure("hunter2", 2) + &failure("bob", 3))).await;
    let all = node.list(AlertFilter::default()).await;
    let cursors = Vec::from_iter(all.iter().map(|it| it.cursor.clone()));
    node.alerts.triage(&cursors, "ada", comment("on all three")).await.unwrap();
    node.alerts.triage(&cursors[1..2], "ada", comment("hunter2 is a password")).await.unwrap();
    erase(&node, "a.json", &(failure("ann", 1) + &failure("bob", 3))).await;
    let mut comments = Vec::new();
    for alert in all {
        let history = node.alerts.find(&alert.id, AlertFilter::default()).await.unwrap().unwrap().history;
        comments.push(Vec::from_iter(history.into_iter().filter_map(|it| it.change.comment)).join(", "));
    }
    assert_eq!(comments, ["on all three", "(erased), (erased)", "on all three"]);
    let snapshot = node.catalog.latest();
    assert!(snapshot.register(spoor_catalog::RegisterUpdate::PURGE).is_some());
    let blob = snapshot.registers("triage/").next().unwrap().1.blobs[0].key(spoor_model::ObjectKind::Blob);
    let page = cluster.bucket.get(&spoor_store::object_path(&blob)).await.unwrap().bytes().await.unwrap();
    let page = String::from_utf8_lossy(&zstd::decode_all(&page[..]).unwrap()).into_owned();
    assert!(page.contains("on all three") && !page.contains("hunter2"));
}

#[tokio::test(start_paused = true)]
async fn a_gap_erases_no_line_that_a_later_version_has_taken_though_no_search_finds_its_text() {
    let cluster = Cluster::new(1);
    let (node, mut entry) = with_a_kept_line(&cluster).await;
    entry.facts.given = vec![2];
    dismiss(&node, &entry).await;
    assert_eq!(erased(&node).await, [true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_erases_the_alerts_of_its_own_records_however_they_were_cut_then() {
    let cluster = Cluster::new(1);
    let (node, entry) = with_a_kept_line(&cluster).await;
    let (rules, ledger) = (node.alerts.rules(), node.catalog.confirmed_ledger().await.unwrap());
    let own = async |number, record: String| {
        let mut finder = rules.match_finder(&ledger, &entry).await.unwrap();
        finder.meet(number, record.as_bytes());
        let OwnMatches::Texts(texts) = finder.finish() else { unreachable!() };
        texts
    };
    let [secret, kept] = [failure("hunter2", 1), failure("ann", 2)].map(|it| it.trim().to_owned());
    let of_secret = own(9, secret.clone()).await;
    assert_eq!(of_secret.len(), 1);
    assert_ne!(own(1, kept).await, of_secret);
    assert_eq!(own(9, format!("{{\"page\":[{secret}]}}")).await, of_secret);
    assert_eq!(own(1, format!("{secret} and the rest of its line")).await, of_secret);
    assert!(own(1, failure("bob", 1)).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_earlier_retention_spares_only_the_lines_that_were_recorded_under_it() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    node.add_rules(["id: any\nquery: user=*".to_owned()]).await;
    node.land("before.json", &failure("ann", 1)).await;
    let source = node.catalog.latest().source_named("logs").unwrap().source.id;
    let commit = async |command| node.catalog.commit(command).await.unwrap();
    let moved_back = || node.catalog.latest().source(source).unwrap().bound_moved_back;
    commit(Command::Retain { source, from: node.environment.now() }).await;
    commit(Command::Restore { source, from: Timestamp::MIN }).await;
    commit(Command::MoveBoundBack { source, bound_moved_back: moved_back(), expired: Vec::new() }).await;
    commit(Command::EndRestoration { source, bound_moved_back: moved_back() }).await;
    node.land("after.json", &failure("hunter2", 2)).await;
    for key in ["before.json", "after.json"] {
        erase(&node, key, "").await;
    }
    assert_eq!(erased(&node).await, [false, true]);
}
