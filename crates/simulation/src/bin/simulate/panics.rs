//! Makes one of a node's loops panic, wherever it was waiting.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::world::World;

/// By node and name. A process runs one seed.
static LOOPS: Mutex<BTreeMap<String, BTreeMap<String, Fate>>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy)]
enum Fate {
    Sound,
    /// After each start, it takes this many steps and panics at the next.
    Doomed {
        steps: u64,
        taken: u64,
        has_panicked: bool,
    },
}

/// For [`spoor_catalog::Config::before_step`].
pub fn before_step(node: &str, name: &str) {
    let mut loops = LOOPS.lock();
    let fate = loops.entry(node.into()).or_default().entry(name.into()).or_insert(Fate::Sound);
    if let Fate::Doomed { steps, taken, has_panicked } = fate {
        *taken += 1;
        if taken > steps {
            (*taken, *has_panicked) = (0, true);
            // This skips the hook, which fails the run for any other panic.
            std::panic::resume_unwind(Box::new("planted"));
        }
    }
}

pub fn doom(node: &str, name: &str, steps: u64) {
    let mut loops = LOOPS.lock();
    let fate =
        loops.get_mut(node).and_then(|loops| loops.get_mut(name)).expect("the node has run such a loop");
    *fate = Fate::Doomed { steps, taken: 0, has_panicked: false };
}

/// Chooses among the loops that the node has run, and gives the name.
pub fn doom_any(world: &World, node: &str) -> Option<String> {
    let name = world.pick(&Vec::from_iter(LOOPS.lock().get(node)?.keys().cloned()))?;
    doom(node, &name, if world.one_in(2) { 0 } else { world.below(20) });
    Some(name)
}

/// A loop that nothing wakes does not.
pub fn has_panicked(node: &str, name: &str) -> bool {
    let fate = LOOPS.lock().get(node).and_then(|loops| loops.get(name).copied());
    matches!(fate, Some(Fate::Doomed { has_panicked: true, .. }))
}

pub fn mend() {
    LOOPS.lock().values_mut().flat_map(BTreeMap::values_mut).for_each(|fate| *fate = Fate::Sound);
}
