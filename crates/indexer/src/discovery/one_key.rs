//! A listing of a single key, for the [`crate::Stepper`].

use std::sync::Arc;
use std::time::Duration;

use spoor_model::SourceId;
use tokio::time::Instant;

use super::ranges::Scan;
use super::reconcile::Reconciler;
use super::stalls::Stalls;
use crate::node::Node;
use crate::task::Task;

/// Like any listing, it also notes in the ledger if the file has gone. The key must end in an ASCII letter or digit.
pub(crate) async fn tasks_for_key(
    node: &Arc<Node>,
    source: SourceId,
    key: &str,
) -> Result<Vec<Task>, String> {
    let source = node.catalog.latest().source(source).ok_or("there is no such source")?.source.clone();
    let reconciler =
        Reconciler::new(node.clone(), source, Stalls::new(node.catalog.clone()), Duration::ZERO).await?;
    let mut just_before = key.to_owned();
    let last =
        just_before.pop().filter(char::is_ascii_alphanumeric).ok_or("the key ends in no letter or digit")?;
    just_before.extend([char::from(last as u8 - 1), 'z']);
    let scan = Scan {
        versions_after: None,
        last_listing: None,
        after: just_before,
        through: Some(key.into()),
        due: Instant::now(),
        seen: None,
        only_new_files: false,
        landed_since: None,
        has_overflow: false,
    };
    Ok(reconciler.scan(&scan).await?.missing.tasks)
}
