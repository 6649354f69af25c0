//! What answers say of a retention, and of one that is being made longer.

use spoor_catalog::Command;
use spoor_model::Timestamp;
use spoor_search::*;

use crate::logs::{BUSY, at, file, scan};
use crate::rig::{Rig, request};

/// The lines of `auth` before second 800 have expired.
async fn with_a_bound() -> Rig {
    let mut rig = Rig::new(1).await;
    rig.publish([0, 2].map(|n| vec![file(n, 200, 0..1000)]).into()).await;
    rig.commit(Command::Retain { source: rig.source("auth"), from: at(800) }).await;
    rig
}

fn of_auth(query: &str) -> SearchRequest {
    SearchRequest { sources: Some(vec!["auth".into()]), ..request(query) }
}

fn gaps(summary: &Summary) -> Vec<(Timestamp, Timestamp, &str)> {
    summary.uncovered.iter().map(|gap| (gap.from, gap.to, &*gap.reason)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_search_of_expired_dates_says_so() {
    let rig = with_a_bound().await;
    let past = rig.search(SearchRequest { from: Some(at(0)), to: Some(at(800)), ..of_auth(BUSY) }).await;
    assert_eq!(gaps(&past.summary), [(at(0), at(800), Uncovered::EXPIRED)]);
    let since = |second| SearchRequest { from: Some(at(second)), ..of_auth(BUSY) };
    let cases = [
        (since(799), 1),
        (of_auth("nowhere"), 1),
        (of_auth("* | count"), 1),
        (since(800), 0),
        (of_auth(BUSY), 0),
    ];
    for (asked, warnings) in cases {
        let summary = rig.search(asked.clone()).await.summary;
        let named = summary.warnings.iter().filter(|it| it.contains(&format!("auth before {}", at(800))));
        assert_eq!((summary.status, named.count()), (Status::Complete, warnings), "{}", asked.query);
    }
}

#[tokio::test(start_paused = true)]
async fn answers_are_partial_until_expired_lines_are_back_and_so_are_the_pages_of_an_older_cursor() {
    let rig = with_a_bound().await;
    let (source, lacking) = (rig.source("auth"), [(at(100), at(800), Uncovered::RESTORING)]);
    let cursor = rig.search(SearchRequest { limit: Some(5), ..of_auth(BUSY) }).await.summary.cursor;
    rig.commit(Command::Restore { source, from: at(100) }).await;
    assert_eq!(gaps(&rig.search(of_auth(BUSY)).await.summary), lacking);
    rig.commit(Command::MoveBoundBack { source, bound_moved_back: 0, expired: Vec::new() }).await;
    assert_eq!(gaps(&rig.search(of_auth(BUSY)).await.summary), lacking);
    assert_eq!(gaps(&rig.search(SearchRequest { from: Some(at(800)), ..of_auth(BUSY) }).await.summary), []);

    let bound_moved_back = rig.nodes[0].catalog.latest().source(source).unwrap().bound_moved_back;
    rig.commit(Command::EndRestoration { source, bound_moved_back }).await;
    let kept = scan(&rig.entries, |it| it.source == "auth" && it.address == BUSY && it.second >= 100);
    rig.search(of_auth(BUSY)).await.assert_exact(&kept);
    assert_eq!(gaps(&rig.search(SearchRequest { cursor, ..of_auth(BUSY) }).await.summary), lacking);
}
