//! What one line or one query can make a node hold.

use spoor_search::*;

use crate::logs::file;
use crate::rig::{Rig, request};

#[tokio::test(start_paused = true)]
async fn the_fields_of_a_line_are_bounded_by_its_size() {
    let (mut rig, mut entries) = (Rig::new(1).await, file(0, 2, 0..1));
    let members = Vec::from_iter((0..2000).map(|n| format!(r#""{n}":0"#))).join(",");
    entries[0].user = format!(r#"ada","{}":{{{members}}},"last":"x"#, "k".repeat(10_000));
    rig.publish(vec![vec![entries]]).await;
    let answer = rig.search(SearchRequest { fields: true, ..request("*") }).await;
    assert_eq!(answer.lines.len(), 2);
    for event in &answer.events {
        let Event::Line(line) = event else { continue };
        let sent = serde_json::to_value(line).unwrap();
        assert!(sent["fields"].to_string().len() < 12 * line.raw.len() && sent["fields"]["ip"].is_string());
        assert_eq!(sent["fields_cut"] == true, line.record == 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_query_of_thousands_of_lookups_is_left_to_worker_processes() {
    let mut rig = Rig::with_own_reads(1).await;
    rig.publish((0..4).map(|n| vec![file(n, 10, 0..10)]).collect()).await;
    for (networks, needs_workers) in [(10, false), (4000, true)] {
        let listed = Vec::from_iter((0..networks).map(|n| format!("10.{}.{}.0/25", n / 256, n % 256)));
        let answer = rig.search(request(&format!("ip in ({})", listed.join(",")))).await;
        assert_eq!((answer.lines.len(), answer.summary.status), (40, Status::Complete));
        assert_eq!(rig.nodes[0].searcher.metrics().workers_started > 0, needs_workers);
    }
}

#[test]
fn regular_expressions_are_not_compiled_on_the_thread_that_serves() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().start_paused(true).max_blocking_threads(1).build().unwrap().block_on(async {
        let rig = Rig::new(1).await;
        let (release, released) = std::sync::mpsc::channel::<()>();
        let _other_thread_is_busy = tokio::task::spawn_blocking(move || released.recv());
        // A mistake ends the request before it would wait for anything else.
        let mut asked = Box::pin(rig.nodes[0].searcher.search(request(r"/\w{20}/ (")));
        assert!(futures::poll!(&mut asked).is_pending());
        drop(release);
        assert!(matches!(asked.await, Err(SearchError::Parse(_))));
    });
}
