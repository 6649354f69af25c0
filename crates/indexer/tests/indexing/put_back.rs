//! An object that is overwritten, and whose first version turns up again.

use futures::future::join_all;

use crate::cluster::{Cluster, eventually};
use crate::rereading::with_copies;
use crate::streams::{alerts, totals};
use crate::vanishing::proofs::Etags;

/// Text without a time may be a state that has come again, such as `auditing disabled`.
#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_is_put_back_shows_and_alerts_its_line_once_if_that_states_a_time() {
    let histories = [
        ("2026-03-01T10:00:00Z evil\n", "2026-03-01T10:00:05Z other\n", 1),
        ("2026-03-01T10:00:00Z evil\n", "2026-03-01T10:00:00Z other\n", 1),
        ("evil\n", "other\n", 2),
    ];
    let sites = [Etags::Md5, Etags::Opaque].into_iter().flat_map(|it| [(it, false), (it, true)]);
    let play = async |((etags, is_copied), (first, second, shown)): ((Etags, bool), (&str, &str, u64))| {
        let mut cluster = Cluster::empty(etags.bucket());
        cluster.add_node(|_| {}).await;
        cluster.add_rule("evil").await;
        let _source = if is_copied { with_copies(&cluster).await } else { cluster.add_source().await.id };
        for text in [first, second, first] {
            cluster.put("a", text).await;
            cluster.settle().await;
        }
        let totals = totals(&cluster).await;
        let outcome = (totals.records, totals.files_failed, cluster.alerts().await.len() as u64);
        assert_eq!(outcome, (shown + 1, 0, shown), "{etags:?}, copied: {is_copied}\n{first}{second}");
    };
    join_all(sites.flat_map(|site| histories.map(|it| (site, it))).map(play)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_state_that_was_history_pages_when_it_returns() {
    let mut cluster = Cluster::empty(Etags::Md5.bucket());
    cluster.add_node(|_| {}).await;
    cluster.add_rule("evil").await;
    cluster.put("a", "evil\n").await;
    with_copies(&cluster).await;
    for text in ["other\n", "evil\n"] {
        cluster.settle().await;
        cluster.put("a", text).await;
    }
    cluster.settle().await;
    assert_eq!(alerts(&cluster).await, ["evil", "old: evil"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_offer_of_a_version_that_was_read_and_overwritten_is_no_waiting_file() {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| config.threads = 0).await;
    cluster.add_source().await;
    cluster.put("a", "2026-03-01T10:00:00Z one\n").await;
    let waiting = async |cluster: &Cluster| cluster.node().indexer.pending_files().await.unwrap_or_default();
    eventually(async || !waiting(&cluster).await.is_empty()).await;
    let offer = waiting(&cluster).await.remove(0);
    let is_saved = async |cluster: &Cluster| {
        offer.is_saved_in(&cluster.node().catalog.confirmed_ledger().await.unwrap()).await.unwrap()
    };
    assert!(!is_saved(&cluster).await);
    cluster.add_node(|_| {}).await;
    cluster.settle().await;
    cluster.put("a", "2026-03-01T11:00:00Z two\n").await;
    cluster.settle().await;
    assert!(is_saved(&cluster).await);
}
