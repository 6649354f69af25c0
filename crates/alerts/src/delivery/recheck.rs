//! Looks again and again for the alerts that a destination has had only stand-ins for.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};

use crate::batch::{Place, READ_AHEAD, section_at};
use crate::destination::aside::Stretch;
use crate::destination::lane_key::LaneKey;
use crate::destination::unreadable::Unreadable;
use crate::stored::Backend;

/// So that a loss that is real and large costs little for ever.
const SECTIONS_PER_ROUND: usize = 256;

pub(super) struct Round {
    pub readable: Vec<(LaneKey, Stretch)>,
    /// Where the next round starts.
    pub next: Place,
}

/// Tries the next few sections from `start` on, each once.
pub(super) async fn recheck(backend: Backend, unreadable: Unreadable, start: Place) -> Round {
    let mut sections = BTreeMap::<Place, Vec<(LaneKey, Stretch)>>::new();
    for (key, stretch) in unreadable.stretches().filter(|(_, stretch)| stretch.last.0 >= start) {
        sections.entry(stretch.last.0).or_default().push((key, stretch));
    }
    let next = sections.keys().nth(SECTIONS_PER_ROUND).copied().unwrap_or_default();
    let (ledger, backend) = (&backend.catalog.ledger(), &backend.without_waiting());
    let if_readable = |(place, stretches)| async move {
        match section_at(ledger, place).await {
            Ok(Some(section)) if backend.rooms.delivery.read(&section, backend).await.is_ok() => stretches,
            _ => Vec::new(),
        }
    };
    let tries = stream::iter(sections).take(SECTIONS_PER_ROUND).map(if_readable).buffered(READ_AHEAD);
    Round { readable: tries.concat().await, next }
}
