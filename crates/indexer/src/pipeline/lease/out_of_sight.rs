//! Finds the local files of a lease that only another node can read. A job here would take them for deleted or replaced.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use spoor_store::{Abilities, directory_e_tag};

use crate::node::Node;
use crate::protocol::LeasedFile;
use crate::task::Outcome;

/// An outcome for each of those, by position.
pub(crate) async fn outcomes(node: &Node, files: &[LeasedFile]) -> Vec<Option<Outcome>> {
    let (mut outcomes, mut by_root) = (vec![None; files.len()], BTreeMap::<_, Vec<_>>::new());
    let mut snapshot = node.catalog.latest();
    if files.iter().any(|it| snapshot.source(it.task.source).is_none()) {
        snapshot = node.catalog.confirmed().await.unwrap_or(snapshot);
    }
    for (position, LeasedFile { task, .. }) in files.iter().enumerate() {
        let url = snapshot.source(task.source).map(|state| &state.source.url);
        if let Some(root) = url.filter(|url| Abilities::of(url).is_file_system) {
            by_root.entry(root.clone()).or_default().push((position, task.clone()));
        }
    }
    for (root, mut tasks) in by_root {
        let views = node.views(&root);
        let unlike_their_offers = move || {
            tasks.retain(|(_, task)| {
                let now = fs::metadata(Path::new(&root).join(&*task.key)).and_then(|it| directory_e_tag(&it));
                !now.is_ok_and(|now| now == task.version.etag)
            });
            tasks.into_iter().map(|(position, task)| (position, task.key.to_string())).unzip()
        };
        let (positions, keys): (Vec<_>, Vec<_>) =
            tokio::task::spawn_blocking(unlike_their_offers).await.unwrap_or_default();
        let found = views.files(keys).await;
        for (at, position) in positions.into_iter().enumerate() {
            let cause = match &found {
                Ok(found) => found[at].as_ref().map(|it| views.complaint(&it.node)),
                Err(cause) => Some(cause.clone()),
            };
            outcomes[position] = cause.map(Outcome::Trouble);
        }
    }
    outcomes
}
