//! Compares what routers name with what probing every segment finds.

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use spoor_catalog::Snapshot;
use spoor_segment::{Plan, Scope, SegmentError, SegmentReader};
use spoor_store::Reader;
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
    let excerpt = router.whole(router.members.len());
    let (named, probed) = tokio::try_join!(excerpt.ask(reader, plans), try_join_all(Vec::from_iter(probes)))?;
    for (place, found) in probed {
        let named = named.plans_of(place);
        for ((number, blocks), user) in (0..).zip(found).zip(&users) {
            ensure!(blocks.is_empty() || named.contains(&number), "a router hides the lines of {user}");
        }
    }
    world.note(if router.is_wide() { "wide routers checked" } else { "narrow routers checked" }, router.id());
    Ok(())
}
