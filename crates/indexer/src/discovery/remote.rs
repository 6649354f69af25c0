//! Orders to a source's discoverer, from any node.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};
use spoor_catalog::SIXTH;
use spoor_model::{Access, FileVersion, SourceId};
use spoor_store::{Location, Provider, ReadError, object_path};
use tokio::time::sleep;

use crate::glimpse::Glimpse;
use crate::node::{Node, Place, RETRY_PAUSE};
use crate::notification::Object;
use crate::task::Task;
use crate::{Error, Notified};

const REQUESTS_AT_ONCE: usize = 32;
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
    /// As `Note`, with what was noted of their lines. Since format 6.
    Take(Vec<(Task, Option<Box<Glimpse>>)>),
}

impl Order {
    pub fn note(tasks: Vec<Task>, format: u16) -> Self {
        match format >= SIXTH {
            true => Self::Take(tasks.into_iter().map(|it| (it.clone(), it.glimpse)).collect()),
            false => Self::Note(tasks),
        }
    }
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

/// Whose word a notification is. Any has a key looked at, but only some show that an object was there.
#[derive(Clone, Copy)]
pub enum Sender<'a> {
    /// It may change nothing.
    Anyone,
    Admin,
    /// That of a source with this access.
    Queue(&'a Access),
}

/// Tells every source that holds one of these objects, or only those that are `named`.
pub(crate) async fn announce(
    node: &Node,
    objects: &[Object],
    named: Option<&BTreeSet<String>>,
    sender: Sender<'_>,
    wait: bool,
) -> Result<Notified, Error> {
    let (objects, notified) = by_source(node, objects, named);
    let tell = |(source, objects): (SourceId, Vec<Object>)| async move {
        let keys = objects.iter().map(|object| object.key.clone()).collect();
        order(node, source, Order::Announce { keys, wait }).await?;
        let created = objects.into_iter().filter(|_| !matches!(sender, Sender::Anyone));
        let created = Vec::from_iter(created.filter_map(|it| Some((it.key, it.undecoded, it.created?))));
        let spelt = stream::iter(created).map(|(key, undecoded, version)| async move {
            Ok::<_, Error>((spelling(node, source, key, undecoded).await?, version))
        });
        let created = spelt.buffered(REQUESTS_AT_ONCE).try_collect().await?;
        let created = believed(node, source, created, sender).await?;
        if created.is_empty() {
            return Ok(());
        }
        order(node, source, Order::Created(created)).await
    };
    try_join_all(objects.into_iter().map(tell)).await?;
    Ok(notified)
}

/// Which of two keys a message means. Only the ledger or the store may speak for the undecoded one: any filter may
/// exclude a key that is still encoded, and a lost object must not pass for excluded.
async fn spelling(
    node: &Node,
    source: SourceId,
    decoded: String,
    undecoded: Option<String>,
) -> Result<String, Error> {
    let Some(undecoded) = undecoded else { return Ok(decoded) };
    let snapshot = node.catalog.latest();
    let Some(state) = snapshot.source(source) else { return Ok(decoded) };
    if has_entry(node, source, &decoded).await {
        return Ok(decoded);
    } else if has_entry(node, source, &undecoded).await {
        return Ok(undecoded);
    }
    let logs = node.reader(Place::of(&state.source)).map_err(Error::unavailable)?;
    match logs.store().head(&object_path(&undecoded)).await.map_err(ReadError::from) {
        Ok(_) => Ok(undecoded),
        Err(error @ ReadError::Unavailable(_)) => Err(Error::unavailable(error)),
        Err(_) => Ok(decoded),
    }
}

/// A message names no server. So it shows nothing of this source if a bucket of the same name on another has the object.
async fn believed(
    node: &Node,
    source: SourceId,
    created: Vec<(String, FileVersion)>,
    sender: Sender<'_>,
) -> Result<Vec<(String, FileVersion)>, Error> {
    let (snapshot, cloud) = (node.catalog.latest(), &node.config.cloud);
    let own = snapshot
        .source(source)
        .filter(|_| !created.is_empty())
        .map(|it| (&it.source, Location::parse(&it.source.url)));
    let Some((own, Ok(Location::Bucket { provider: Provider::Aws, bucket, .. }))) = own else {
        return Ok(Vec::new());
    };
    let (mut elsewhere, server) = (Vec::new(), cloud.server_of(&own.url, &own.settings.access));
    for other in snapshot.sources().map(|state| &state.source) {
        let access = &other.settings.access;
        if *access != own.settings.access
            && !elsewhere.contains(&access)
            && matches!(Location::parse(&other.url), Ok(Location::Bucket { provider: Provider::Aws, bucket: it, .. }) if it == bucket)
            && cloud.server_of(&own.url, access) != server
        {
            elsewhere.push(access);
        }
    }
    match sender {
        _ if elsewhere.is_empty() => return Ok(created),
        Sender::Queue(access) if cloud.server_of(&own.url, access) != server => return Ok(Vec::new()),
        _ => {}
    }
    let elsewhere = &elsewhere;
    let check = |(key, version): (String, FileVersion)| async move {
        for access in elsewhere {
            let reader = node.reader(Place { url: &own.url, access }).map_err(Error::unavailable)?;
            match reader.range(&object_path(&key), 0..1, None).await {
                Ok(_) | Err(ReadError::Archived) => return Ok(Vec::new()),
                Err(error @ ReadError::Unavailable(_)) if !has_entry(node, source, &key).await => {
                    return Err(Error::unavailable(error));
                }
                Err(_) => {}
            }
        }
        Ok(vec![(key, version)])
    };
    stream::iter(created).map(check).buffered(REQUESTS_AT_ONCE).try_concat().await
}

async fn has_entry(node: &Node, source: SourceId, key: &str) -> bool {
    matches!(node.catalog.ledger().file(source, key).await, Ok(Some(_)))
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
    let (mut within, mut notified) = (BTreeMap::<SourceId, Vec<Object>>::new(), Notified::default());
    for object in objects {
        let mut found = false;
        let url = format!("s3://{}/{}", object.bucket, object.key);
        for source in snapshot.sources_at_or_above(&url).map(|state| &state.source) {
            let is_named = named.is_none_or(|named| spoor_model::names::rights_cover(named, &source.name));
            let place = Location::parse(&source.url).ok().filter(|_| is_named);
            let inner = |key: &str| Some(key_within(place.as_ref()?, &object.bucket, key)?.to_owned());
            let Some(key) = inner(&object.key) else { continue };
            let undecoded = object.undecoded.as_deref().and_then(inner);
            within.entry(source.id).or_default().push(Object { key, undecoded, ..object.clone() });
            found = true;
        }
        *if found { &mut notified.files } else { &mut notified.ignored } += 1;
    }
    (within, notified)
}

fn key_within<'a>(place: &Location, its_bucket: &str, key: &'a str) -> Option<&'a str> {
    match place {
        Location::Bucket { provider: Provider::Aws, bucket, prefix } if bucket == its_bucket => {
            match prefix.as_str() {
                "" => Some(key),
                prefix => key.strip_prefix(prefix)?.strip_prefix('/'),
            }
        }
        _ => None,
    }
}
