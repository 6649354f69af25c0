//! Faults come in episodes: a few at once, for a while, and then everything is mended.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use spoor_model::Environment;
use spoor_simulation::{Lie, Status};
use spoor_store::testing::Faults;
use tokio::time::{Instant, sleep};

use crate::displacing::Heads;
use crate::excuses::{Objects, Outage};
use crate::logs::AREAS;
use crate::world::{Machine, PIN_LEASE, World};
use crate::{copies, half_broken, panics};

/// Lets every node be heard between episodes, so that only a long one can make a pin lapse.
const REST: Duration = Duration::from_secs(3);
/// One that lasts a minute is believed.
pub const LIE_MAX: Duration = Duration::from_secs(30);
const STEPS_MAX: u64 = 60;

pub async fn episode(world: &Arc<World>, size: usize, heads: &mut Heads) {
    let is_long = world.one_in(8);
    let span = if is_long { PIN_LEASE + world.up_to(20.0) } else { world.up_to(8.0) };
    if is_long {
        *world.pins_excused_until.lock() = Some(Instant::now() + span + REST);
    }
    upgrade_a_machine(world, is_long);
    for _ in 0..=world.below(3) {
        strike(world, heads);
        sleep(span / 6).await;
    }
    sleep(span / 2).await;
    world.judge(heads.restore(&world.bucket));
    mend(world, size).await;
    sleep(REST).await;
}

/// In a long episode it hangs instead, and may wake to find that the others have started a later format.
fn upgrade_a_machine(world: &World, is_long: bool) {
    let Some(old) = world.alive().into_iter().find(|it| it.latest_format < world.final_format()) else {
        return;
    };
    world.note("upgrades", &old.address);
    if is_long {
        world.outages.lock().begin(Outage::Pause);
        world.outages.lock().silence(&old.address);
        old.process.set(Status::Paused);
    } else {
        world.outages.lock().begin(Outage::Peers);
        tokio::spawn(drain(old));
    }
}

/// A node that believes it leads.
pub fn leader(world: &World) -> Option<Arc<Machine>> {
    let leads =
        |machine: &Arc<Machine>| machine.node.borrow().as_ref().is_some_and(|node| node.catalog.is_leader());
    world.alive().into_iter().find(leads)
}

pub fn victim(world: &World) -> Option<Arc<Machine>> {
    leader(world).filter(|_| world.one_in(2)).or_else(|| world.pick(&world.alive()))
}

fn strike(world: &Arc<World>, heads: &mut Heads) {
    let (Some(victim), alive) = (victim(world), world.alive()) else { return };
    let (usual, address) = (world.usual_faults(), &victim.address);
    let for_all = |faults| alive.iter().for_each(|machine| machine.link.set_faults(faults));
    let fault = world.below(27);
    // A node that starts takes whatever head it finds for its own.
    let is_starting = alive.iter().any(|machine| machine.node.borrow().is_none());
    if heads.is_displaced() && matches!(fault, 18 | 23 | 24) || is_starting && matches!(fault, 23 | 24) {
        return;
    }
    match fault {
        6..=9 | 13 | 15 | 16 | 21 | 22 => world.outages.lock().begin(Outage::Store),
        23 | 24 => world.outages.lock().begin(Outage::Displaced),
        2 | 3 => world.outages.lock().begin(Outage::Pause),
        0 | 1 | 4 | 5 | 10 | 12 | 20 => world.outages.lock().begin(Outage::Peers),
        _ => {}
    }
    if let 2..=4 = fault {
        world.outages.lock().silence(address);
    }
    let fault = match fault {
        0 | 1 => {
            victim.process.set_after_steps(world.below(STEPS_MAX), Status::Crashed);
            "crashes at some step"
        }
        2 | 3 => {
            victim.process.set_after_steps(world.below(STEPS_MAX), Status::Paused);
            "is paused at some step"
        }
        4 => {
            world.network.isolate(address);
            alive.iter().for_each(|from| note_cut(world, from, &victim));
            "is cut off from its peers"
        }
        5 => {
            for (from, to) in alive.iter().flat_map(|from| alive.iter().map(move |to| (from, to))) {
                if world.one_in(3) {
                    world.network.cut(&from.address, &to.address);
                    note_cut(world, from, to);
                }
            }
            "and the others lose links at random, one way"
        }
        6 => {
            victim.link.set_faults(Faults { cut_off: true, ..usual });
            "is cut off from the store"
        }
        7 => {
            for_all(Faults { error_rate: 0.3, ..usual });
            "and the others get errors and lost replies from the store"
        }
        8 => {
            for_all(Faults { stall_rate: 0.1, stall: world.up_to(10.0), ..usual });
            "and the others see store requests stall"
        }
        9 => {
            victim.link.set_faults(Faults { stall_rate: 1.0, stall: world.up_to(10.0), ..usual });
            "sees every store request stall"
        }
        10 => {
            alive.iter().for_each(|machine| machine.process.set_message_fault_rate(0.2));
            "and the others lose replies, and their requests arrive late"
        }
        11 => {
            victim.clock.skew_seconds.store(world.below(7_200) as i64 - 3_600, Relaxed);
            "has its clock set wrong"
        }
        12 => {
            tokio::spawn(drain(victim.clone()));
            "shuts down in good order"
        }
        13 => {
            for_all(Faults { write_latency: world.up_to(3.0), ..usual });
            "and the others find writes slow"
        }
        14 => {
            let (clocks, span) = (Vec::from_iter(alive.iter().map(|it| it.clock.clone())), world.up_to(5.0));
            tokio::spawn(async move {
                clocks.iter().for_each(|clock| clock.skew_seconds.store(2 * 86_400, Relaxed));
                sleep(span).await;
                clocks.iter().for_each(|clock| clock.skew_seconds.store(0, Relaxed));
            });
            "and the others have their clocks two days fast for a moment"
        }
        15 | 16 => {
            half_broken::disable(world, &victim);
            "cannot make one kind of request"
        }
        17 => {
            let world = world.clone();
            tokio::spawn(async move { world.judge(copies::touch_head(&world).await) });
            "and the others find the head under a new tag"
        }
        18 => {
            let (world, environment) =
                (world.clone(), Environment::seeded(world.below(u64::MAX), victim.clock.clone()));
            tokio::spawn(async move { world.judge(copies::drill(&world, environment).await) });
            "and the others get a neighbour that runs on a copy of the index"
        }
        19 => {
            let (liars, area) =
                (if world.one_in(2) { alive } else { vec![victim.clone()] }, world.pick(&AREAS));
            area.into_iter()
                .flat_map(Objects::within)
                .for_each(|it| world.outages.lock().begin(Outage::Lies(it)));
            liars.iter().for_each(|machine| machine.link.lie(area.map(|it| (it, Lie::Missing))));
            tokio::spawn(async move {
                sleep(LIE_MAX).await;
                liars.iter().for_each(|machine| machine.link.lie(None));
            });
            "and perhaps the others are told that objects do not exist"
        }
        21 => {
            victim.link.set_faults(Faults { swallows_writes: true, ..usual });
            "gets receipts for writes that are dropped"
        }
        22 => {
            for_all(Faults { swallows_writes: true, ..usual });
            "and the others get receipts for writes that are dropped"
        }
        23 => {
            heads.show(&world.bucket, heads.early.clone());
            "and the others find the catalog rolled back"
        }
        24 => {
            heads.show(&world.bucket, heads.foreign.clone());
            "and the others find another catalog"
        }
        25 | 26 => {
            world.note("doomed loops", format_args!("{:?}", panics::doom_any(world, address)));
            "has a loop that keeps panicking"
        }
        _ => {
            alive
                .iter()
                .for_each(|machine| machine.process.set_after_steps(world.below(STEPS_MAX), Status::Crashed));
            "and all the others crash"
        }
    };
    world.note("faults", format_args!("{address} {fault}"));
}

fn note_cut(world: &World, from: &Machine, to: &Machine) {
    let leader = from.node.borrow().as_ref().and_then(|node| node.catalog.leader());
    if leader.as_ref() == Some(&to.address) && from.address != to.address {
        world.note("unheard", &from.address);
        world.outages.lock().part_from_leader(&from.address);
    }
}

async fn drain(machine: Arc<Machine>) {
    let Some(node) = machine.node.borrow().clone() else { return };
    node.catalog.leave().await;
    node.indexer.drain().await;
    node.alerts.stop().await;
    node.catalog.shut_down().await;
    machine.process.set(Status::Crashed);
}

/// Clocks stay wrong.
async fn mend(world: &Arc<World>, size: usize) {
    world.note("mends", "everything");
    world.outages.lock().end_all();
    world.network.heal();
    panics::mend();
    for machine in world.alive() {
        machine.process.set(Status::Running);
        machine.process.set_message_fault_rate(0.0);
        machine.link.set_faults(world.usual_faults());
        machine.link.lie(None);
    }
    // A crashed machine gives up its address first.
    sleep(Duration::from_millis(1)).await;
    while world.alive().len() < size {
        let address = format!("node{}", world.below(size as u64 * 2));
        if world.alive().iter().all(|machine| machine.address != address) {
            world.boot(address);
        }
    }
}
