//! Compares what routers name with what probing every segment finds.

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use spoor_catalog::{Command, RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::ObjectKind;
use spoor_segment::{Named, Plan, Router, Scope, SegmentError, SegmentReader};
use spoor_store::{ReadError, Reader};
use spoor_upkeep::router_policy::routers_in;

use crate::world::{Node, World};

/// For the user of each file that has landed.
pub async fn check_routers(world: &World, node: &Node, snapshot: &Snapshot) -> Result<()> {
    let landed = world.history.lock().landed.clone();
    let users: Vec<_> = landed.into_iter().map(|(name, version)| name.user(version.generation)).collect();
    let plan = |user: &String| Plan::new(&spoor_query::parse(user).expect("a word is a query").filter);
    let (plans, reader) = (&Vec::from_iter(users.iter().map(plan)), &Reader::from(node.store.clone()));
    let Some(router) = world.pick(&routers_in(snapshot)) else { return Ok(()) };
    let live =
        router.members.iter().enumerate().filter_map(|(place, &id)| Some((place, snapshot.segment(id)?)));
    let probes = live.map(|(place, segment)| async move {
        let found = SegmentReader::new(reader.clone(), &segment.meta)?.probe_many(plans, &Scope::ALL).await?;
        Ok::<_, SegmentError>((place, found))
    });
    let (named, probed) =
        tokio::try_join!(ask(&router, reader, plans), try_join_all(Vec::from_iter(probes)))?;
    if !named.damaged_objects(&router).is_empty() {
        ensure_none_is_corrupt(world, &router, plans).await?;
        bail!(SegmentError::Read(ReadError::Missing));
    }
    for (place, found) in probed {
        let named = named.plans_of(place).rising();
        for ((number, blocks), user) in (0..).zip(found).zip(&users) {
            ensure!(blocks.is_empty() || named.contains(&number), "a router hides the lines of {user}");
        }
    }
    world.note(if router.is_wide() { "wide routers checked" } else { "narrow routers checked" }, router.id());
    if router.objects()[0] != router.id() {
        world.note("mended routers checked", router.id());
    }
    raise_false_alarm(world, node, snapshot, &router).await;
    Ok(())
}

async fn ask(router: &Router, reader: &Reader, plans: &[Plan]) -> Result<Named, SegmentError> {
    router.whole(router.members.len()).ask(reader, plans).await.map_err(|error| match error {
        SegmentError::Corrupt { cause, .. } if cause == "an object is missing" => {
            SegmentError::Read(ReadError::Missing)
        }
        other => other,
    })
}

/// A wide router calls a missing object damaged too. The bucket itself never lies, so it tells them apart.
async fn ensure_none_is_corrupt(world: &World, router: &Router, plans: &[Plan]) -> Result<()> {
    for object in ask(router, &Reader::from(world.bucket.clone()), plans).await?.damaged_objects(router) {
        let key = object.key(ObjectKind::Blob);
        ensure!(world.bucket.head(&key.as_str().into()).await.is_err(), "a router's {key} is corrupt");
    }
    Ok(())
}

/// As a search does when the store has denied it an object. The first is chosen, since its mending shows.
async fn raise_false_alarm(world: &World, node: &Node, snapshot: &Snapshot, router: &Router) {
    let Some(marked) = router.with_damage(&router.objects()[..1]).filter(|_| world.one_in(8)) else { return };
    let ((value, blobs), name) = (marked.encode(), Router::register_name(router.id()));
    let expected = snapshot.register(&name).map(|it| it.version);
    let change = RegisterChange::Set { value: value.into(), blobs };
    let registers = vec![RegisterUpdate { name, expected, change }];
    _ = node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await;
}
