//! Orders to a source's discoverer, from any node.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use spoor_model::SourceId;
use spoor_net::call;
use spoor_store::{Location, Provider};
use tokio::time::sleep;

use crate::node::{Node, RETRY_PAUSE};
use crate::notification::Object;
use crate::task::Task;
use crate::{Error, Notified};

pub(super) const SERVICE: &str = "discovery.order";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    /// Look at these keys, and answer once they are queued.
    Inspect(Vec<String>),
    /// The same for keys from a notification. Answers once they are noted as waiting, or with `wait`, committed.
    /// Those that are `new` were created after the source was added, whatever their dates. Each has the ETag that was told.
    Announce { keys: Vec<String>, new: BTreeSet<(String, Option<String>)>, wait: bool },
    /// Answer once all that waits now is noted or committed. That includes these, which another discoverer may have found.
    Note(Vec<Task>),
    /// List everything, and answer once all that was there is committed.
    Settle,
    /// Index these again, and answer once each has been tried.
    Redo(Vec<Task>),
}

pub(super) type Answer = Result<(), String>;

pub(super) fn duty(source: SourceId) -> String {
    format!("discovery/{}", source.0)
}

/// Follows the discoverer from node to node until it answers. A source that is removed counts as done.
pub(crate) async fn order(node: &Node, source: SourceId, order: Order) -> Result<(), Error> {
    let (duty, request) = (duty(source), (source, order));
    while let Some(name) = node.catalog.latest().source(source).map(|state| state.source.name.clone()) {
        if let Some(owner) = node.catalog.owner(&duty) {
            let mut members = node.catalog.member_changes();
            let moved = async {
                while node.catalog.owner(&duty).as_ref() == Some(&owner) && members.changed().await.is_ok() {}
            };
            tokio::select! {
                reply = call::<_, Option<Answer>>(&*node.transport, &owner, SERVICE, &request) => {
                    if let Ok(Some(answer)) = reply {
                        return answer.map_err(|cause| Error::Unavailable(format!("source `{name}`: {cause}")));
                    }
                }
                () = moved => {}
            }
        }
        sleep(RETRY_PAUSE).await;
    }
    Ok(())
}

/// Tells every source that holds one of these objects, or only those that are `named`.
pub(crate) async fn announce(
    node: &Node,
    objects: &[Object],
    named: Option<&BTreeSet<String>>,
    wait: bool,
) -> Result<Notified, Error> {
    let snapshot = node.catalog.latest();
    let (mut keys, mut notified) = (BTreeMap::<SourceId, (Vec<_>, BTreeSet<_>)>::new(), Notified::default());
    for object in objects {
        let mut found = false;
        let url = format!("s3://{}/{}", object.bucket, object.key);
        let holders = snapshot.sources_at_or_above(&url).map(|state| &state.source);
        let holders =
            holders.filter(|it| named.is_none_or(|named| spoor_model::rights_cover(named, &it.name)));
        for source in holders {
            let Some(key) = key_within(&source.url, object) else { continue };
            let (keys, new) = keys.entry(source.id).or_default();
            keys.push(key.to_owned());
            new.extend(
                (object.created >= Some(source.added_at)).then(|| (key.to_owned(), object.etag.clone())),
            );
            found = true;
        }
        *if found { &mut notified.files } else { &mut notified.ignored } += 1;
    }
    try_join_all(
        keys.into_iter()
            .map(|(source, (keys, new))| order(node, source, Order::Announce { keys, new, wait })),
    )
    .await?;
    Ok(notified)
}

fn key_within<'a>(source_url: &str, object: &'a Object) -> Option<&'a str> {
    match Location::parse(source_url).ok()? {
        Location::Bucket { provider: Provider::Aws, bucket, prefix } if *bucket == *object.bucket => {
            match prefix.as_str() {
                "" => Some(&object.key),
                prefix => object.key.strip_prefix(prefix)?.strip_prefix('/'),
            }
        }
        _ => None,
    }
}
