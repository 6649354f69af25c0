//! What a wait costs when many versions went unread.

use spoor_catalog::{Command, FileFacts, FileFailure, FileOutcome, PublishedFile, displaced_key};
use spoor_model::{FileId, FileRef, FileVersion};

use crate::cluster::Cluster;
use crate::rereading::with_copies;
use crate::streams::dated;

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_object_is_not_looked_for_in_versions_that_have_left_their_key() {
    let (cluster, lost) = (Cluster::of(1).await, 20);
    let source = with_copies(&cluster).await;
    for minute in 0..6 {
        cluster.put("a", dated(minute, "a line")).await;
        cluster.settle().await;
    }
    let glimpse = r#"{"samples":[1],"lengths":1,"lines":1,"from":0,"is_partial":false,"may_be_torn":false}"#;
    let gap = |number: u64| {
        let version = FileVersion::new(format!("lost {number}"), 9, spoor_model::Timestamp(0));
        PublishedFile {
            file: FileRef { id: FileId(number), source, key: displaced_key("a", number), version },
            replaces: None,
            outcome: FileOutcome::Failed(FileFailure::OverwrittenUnread),
            facts: FileFacts { checksums: glimpse.into(), ..Default::default() },
            alerts: Vec::new(),
            log: None,
        }
    };
    let (node, files) = (cluster.node(), (1..=lost).map(gap).collect());
    let before = node.logs.gets();
    node.catalog.commit(Command::Publish { files, segments: Vec::new(), alerts: Vec::new() }).await.unwrap();
    cluster.settle().await;
    // The wait asks the present version for each, and so may the duty.
    let gets = node.logs.gets() - before;
    assert!((lost..3 * lost).contains(&gets), "{gets}");
}
