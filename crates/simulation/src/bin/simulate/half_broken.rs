//! One node stays alive but unable for good, and the others must index and alert as if it were not there.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::TryStreamExt;
use spoor_model::SourceId;
use spoor_simulation::Status;
use spoor_store::testing::{Broken, Faults, Verb};
use tokio::time::{sleep, timeout};

use crate::excuses::Outage;
use crate::logs::{AREAS, FileName, Version, describe_alert};
use crate::panics;
use crate::world::{Machine, Node, World};

const ALERT_LIMIT: Duration = Duration::from_secs(120);
/// For every node to hear what one declines, through a change of leader.
const NEWS_LIMIT: Duration = Duration::from_secs(10);
/// When the store's client gives up on a request.
const HANGS_FOR: Duration = Duration::from_secs(30);

/// One kind of request fails there from now on, in one area or in all.
pub fn disable(world: &World, machine: &Machine) -> Broken {
    let verb = [Verb::Get, Verb::Put, Verb::List][world.below(3) as usize];
    let keys = AREAS[world.below(AREAS.len() as u64) as usize];
    let broken = Broken { verb, keys, after: if world.one_in(2) { HANGS_FOR } else { Duration::ZERO } };
    world.outages.lock().begin(Outage::Store);
    machine.link.set_faults(Faults { broken: Some(broken), ..world.usual_faults() });
    broken
}

/// Lets the loop panic and recover on every node, and gives the one that its first duty then stays with.
pub async fn last_resort(world: &Arc<World>, name: &str) -> Result<Arc<Machine>> {
    // Until none is starting or shutting down.
    sleep(ALERT_LIMIT).await;
    world.boot("spare".into());
    sleep(NEWS_LIMIT).await;
    // The last to be booted may all have been of an earlier release, which is refused.
    for number in (1..).take_while(|_| world.alive().len() < 2) {
        world.boot(format!("spare{number}"));
        sleep(NEWS_LIMIT).await;
    }
    let machines = world.alive();
    machines.iter().for_each(|machine| panics::doom(&machine.address, name, 0));
    sleep(NEWS_LIMIT).await;
    panics::mend();
    sleep(3 * NEWS_LIMIT).await;
    let node = machines[0].node.borrow().clone().context("a node is not running")?;
    let (declined, owner) = (node.catalog.declined(), node.catalog.owner(&format!("{name}/1")));
    let has_recovered = |machine: &Arc<Machine>| {
        declined.iter().any(|it| it.node == machine.address && it.duty == name && it.has_recovered)
    };
    ensure!(machines.len() > 1 && machines.iter().all(has_recovered), "not all have recovered: {declined:?}");
    machines.into_iter().find(|it| Some(&it.address) == owner.as_ref()).context("nobody has the duty")
}

pub async fn check_others_carry_on(
    world: &World,
    victim: &Machine,
    doom: Option<String>,
    sources: &[SourceId],
) -> Result<()> {
    let doomed = doom.inspect(|name| panics::doom(&victim.address, name, 0));
    let doomed =
        doomed.or_else(|| world.one_in(2).then(|| panics::doom_any(world, &victim.address)).flatten());
    let broken = match &doomed {
        Some(name) => format!("its loop {name:?} panics"),
        None => format!("{:?}", disable(world, victim)),
    };
    world.note("breakages", format_args!("{} {broken}", victim.address));
    sleep(world.up_to(20.0)).await;

    // Even numbers, so that the counting rule alerts too.
    let first = world.history.lock().landed.keys().map(|name| name.number).max().unwrap_or(0) / 2 * 2 + 2;
    let files = Vec::from_iter(
        sources.iter().zip((first..).step_by(2)).map(|(&source, number)| FileName::first(source, number)),
    );
    for name in &files {
        world.land(*name, Version::FIRST).await;
    }
    // One that was shutting down when the faults ended may be gone by now.
    let sound_node = || {
        let mut others = world.alive().into_iter().filter(|machine| machine.address != victim.address);
        others.find_map(|machine| machine.node.borrow().clone())
    };
    let mut unmet = anyhow!("the alerts could not be listed");
    let alerted = async {
        while let Some(node) = sound_node()
            && let Err(error) = check_delivered(world, &node, &files).await
        {
            unmet = error;
            sleep(Duration::from_secs(3)).await;
        }
    };
    let outcome = timeout(ALERT_LIMIT, alerted).await.map_err(|_| unmet);
    outcome.with_context(|| format!("two minutes passed with {} broken, {broken}", victim.address))?;

    if let Some(name) = doomed.filter(|name| panics::has_panicked(&victim.address, name)) {
        sleep(NEWS_LIMIT).await;
        let is_shown = sound_node().is_none_or(|node| shows_panic(&node, &victim.address, &name));
        // It too may have been shutting down, and the status rightly forgets a node that has left.
        let has_left = victim.process.status() == Status::Crashed;
        ensure!(is_shown || has_left, "the status does not show that on {} {broken}", victim.address);
    }
    Ok(())
}

fn shows_panic(node: &Node, victim: &str, name: &str) -> bool {
    node.catalog.declined().iter().any(|it| it.node == victim && it.duty == name)
}

async fn check_delivered(world: &World, node: &Node, files: &[FileName]) -> Result<()> {
    let saved = world.history.lock().saved.clone();
    ensure!(files.iter().all(|name| saved.contains_key(name)), "not all of {files:?} are indexed");
    let alerts: Vec<_> = node.alerts.list(Default::default()).await?.try_collect().await?;
    let history = world.history.lock();
    let delivered = alerts.iter().filter(|alert| history.delivered.contains(&alert.id));
    let delivered: BTreeSet<_> = delivered.map(|alert| describe_alert(&alert.rule, &alert.raw)).collect();
    let lacking =
        files.iter().flat_map(|name| name.alerts(Version::FIRST)).find(|it| !delivered.contains(it));
    lacking.map_or(Ok(()), |alert| Err(anyhow!("not delivered: {alert}")))
}
