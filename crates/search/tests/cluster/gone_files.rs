//! Local files that have been deleted since they were indexed.

use std::time::Duration;

use object_store::ObjectStoreExt;
use spoor_catalog::{Amend, Command};
use spoor_search::Status;
use tokio::time::Instant;

use crate::logs::file;
use crate::rig::{Rig, log_path, request};

#[tokio::test(start_paused = true)]
async fn a_hunt_that_meets_a_gone_file_does_not_wait_for_a_hung_node() {
    let mut rig = Rig::with_own_reads(4).await;
    let entries = file(0, 10, 0..10);
    let first = entries[0].clone();
    rig.publish(vec![vec![entries]]).await;
    rig.bucket.delete(&log_path(&first)).await.unwrap();
    let source = rig.source(first.source);
    let entry = rig.nodes[0].catalog.ledger().file(source, &first.file).await.unwrap().unwrap();
    rig.commit(Command::Amend { source, files: vec![entry.amend(Amend::Gone(true))] }).await;
    rig.network.mute(&rig.nodes[1].address);
    let began = Instant::now();
    assert_eq!(rig.search(request(&first.address)).await.summary.status, Status::Partial);
    assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
}
