//! The record of a source's first listing.

use spoor_catalog::{CensusPart, Command, CommitError};

use crate::fixture::*;

fn key(number: u64) -> String {
    format!("{number:05}")
}

/// A hole follows each.
fn part(number: u64) -> CensusPart {
    CensusPart { after: key(number * 10), through: Some(key(number * 10 + 5)), hashes: vec![number; 50] }
}

fn add(taker: u64, as_of: u64, part: CensusPart) -> Command {
    Command::AddToCensus { source: SOURCE, taker, as_of, parts: vec![part] }
}

#[tokio::test(start_paused = true)]
async fn a_key_leads_to_its_part_or_the_next_in_whichever_run_that_is() {
    let cluster = Cluster::tiny();
    let node = cluster.start_all(1).await.remove(0);
    for number in 0..300 {
        node.commit(add(1, 0, part(number * 7 % 300))).await.unwrap();
    }
    cluster.kill(&node);
    let node = cluster.start("fresh").await;
    let ledger = node.confirmed_ledger().await.unwrap();
    for number in 0..3_000 {
        let expected = Some((number + 4) / 10).filter(|it| *it < 300).map(part);
        assert_eq!(ledger.census_from(SOURCE, &key(number)).await.unwrap(), expected, "{number}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_taker_is_refused_unless_it_has_seen_all_that_others_have_added() {
    let node = Cluster::new().start_all(1).await.remove(0);
    let first = node.commit(add(1, 0, part(0))).await.unwrap().seq;
    assert!(matches!(node.commit(add(2, first - 1, part(1))).await, Err(CommitError::Refused(_))));
    node.commit(add(2, first, part(1))).await.unwrap();
    node.commit(add(2, first, part(2))).await.unwrap();
    for (taker, as_of) in [(2, first - 1), (1, first)] {
        assert!(matches!(node.commit(add(taker, as_of, part(3))).await, Err(CommitError::Refused(_))));
    }
}
