//! Orders to a source's discoverer, from any node.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use spoor_catalog::FIFTH;
use spoor_model::{FileVersion, SourceId};
use spoor_store::{Abilities, Location};
use tokio::time::sleep;

use crate::node::{Node, RETRY_PAUSE};
use crate::notification::Object;
use crate::task::Task;
use crate::{Error, Notified};

pub(super) const SERVICE: &str = "discovery.order";
pub(super) const NO_ROOM: &str = "too many files are waiting to be indexed";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    /// Look at these keys, and answer once they are queued.
    Inspect(Vec<String>),
    /// The same for keys from a notification. Answers once they are noted as waiting, or with `wait`, committed.
    Announce { keys: Vec<String>, wait: bool },
    /// Answer once all that waits now is noted or committed. That includes these, which another discoverer may have found.
    Note(Vec<Task>),
    /// List everything, and answer once all that was there is committed.
    Settle,
    /// Index these again, and answer once each has been tried.
    Redo(Vec<Task>),
    /// These have been announced, and did exist. Answer once any that may have gone unread are noted. Since format 5.
    Created(Vec<(String, FileVersion)>),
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
                reply = node.catalog.call_member::<_, Option<Answer>>(&owner, SERVICE, &request) => {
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

/// Returns once this node has found no way to the discoverer. Its duties then move, but a client must be told.
pub(crate) async fn out_of_reach(node: &Node, source: SourceId) -> Error {
    loop {
        sleep(RETRY_PAUSE).await;
        if let Some(owner) = node.catalog.owner(&duty(source)).filter(|it| node.catalog.cannot_call(it)) {
            return Error::Unavailable(format!("this node cannot call {owner}; ask another"));
        }
    }
}

/// Tells every source that holds one of these objects, or only those that are `named`.
pub(crate) async fn announce(
    node: &Node,
    objects: &[Object],
    named: Option<&BTreeSet<String>>,
    wait: bool,
) -> Result<Notified, Error> {
    let (objects, notified) = by_source(node, objects, named);
    let tell = |(source, objects): (SourceId, Vec<Object>)| async move {
        let keys = objects.iter().map(|object| object.key.clone()).collect();
        order(node, source, Order::Announce { keys, wait }).await?;
        let created = Vec::from_iter(objects.into_iter().filter_map(|it| Some((it.key, it.created?))));
        if created.is_empty() || node.catalog.format() < FIFTH {
            return Ok(());
        }
        order(node, source, Order::Created(created)).await
    };
    try_join_all(objects.into_iter().map(tell)).await?;
    Ok(notified)
}

/// An object may seem to be in no source only because this node has not heard of its source yet.
pub(crate) async fn confirm_sources(
    node: &Node,
    objects: &[Object],
    named: Option<&BTreeSet<String>>,
) -> Result<(), Error> {
    if by_source(node, objects, named).1.ignored > 0 {
        node.catalog.confirmed().await?;
    }
    Ok(())
}

/// Their keys are then those within the source.
fn by_source(
    node: &Node,
    objects: &[Object],
    named: Option<&BTreeSet<String>>,
) -> (BTreeMap<SourceId, Vec<Object>>, Notified) {
    let snapshot = node.catalog.latest();
    let buckets = snapshot.sources().filter(|state| !Abilities::of(&state.source.url).is_file_system);
    let buckets = buckets.filter(|state| named.is_none_or(|named| named.contains(&state.source.name)));
    let places: Vec<_> = buckets
        .filter_map(|state| Some((state.source.id, Location::parse(&state.source.url).ok()?)))
        .collect();
    let (mut within, mut notified) = (BTreeMap::<SourceId, Vec<Object>>::new(), Notified::default());
    for object in objects {
        let mut found = false;
        for (source, key) in
            places.iter().filter_map(|(source, place)| Some((source, key_within(place, object)?)))
        {
            within.entry(*source).or_default().push(Object { key: key.to_owned(), ..object.clone() });
            found = true;
        }
        *if found { &mut notified.files } else { &mut notified.ignored } += 1;
    }
    (within, notified)
}

fn key_within<'a>(place: &Location, object: &'a Object) -> Option<&'a str> {
    match place {
        Location::S3 { bucket, prefix } if **bucket == *object.bucket => match prefix.as_str() {
            "" => Some(&object.key),
            prefix => object.key.strip_prefix(prefix)?.strip_prefix('/'),
        },
        _ => None,
    }
}
