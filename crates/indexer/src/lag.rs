//! This node's view of the lag. It only ever falls on word from a source's discoverer.

use std::collections::HashMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use spoor_catalog::{Snapshot, SourceState};
use spoor_model::{SourceId, Timestamp};
use spoor_net::{Services, call, serve};
use tokio::time::{Instant, timeout};

use crate::SourceStatus;
use crate::dispatch::{Ages, Health};
use crate::node::Node;

const SERVICE: &str = "indexer.lag";

/// Lets the nodes for which this one is the relay learn what it knows.
pub(crate) fn offer(node: &Arc<Node>, services: &Services) {
    let node = Arc::downgrade(node);
    services.register(SERVICE, serve(move |()| ready(node.upgrade().map(|node| node.lag.ages()))));
}

pub(crate) async fn ask_relay(node: &Node, patience: Duration) -> Option<Vec<(SourceId, Ages)>> {
    let relay = node.catalog.relay()?;
    timeout(patience, call(&*node.transport, &relay, SERVICE, &())).await.ok()?.ok()?
}

#[derive(Default)]
pub(crate) struct LagView(Mutex<HashMap<SourceId, (Health, Instant)>>);

impl LagView {
    /// `asked` is when the request left, since the reply may have waited a long time for a paused node.
    pub fn hear_ages(&self, sources: Vec<(SourceId, Ages)>, asked: Instant) {
        let mut known = self.0.lock();
        for (source, ages) in sources {
            let (health, heard) = known.entry(source).or_insert_with(|| (Health::default(), asked));
            if asked >= *heard {
                *health = health.after(asked - *heard);
                (health.ages, *heard) = (health.ages.updated(ages), asked);
            }
        }
    }

    fn ages(&self) -> Vec<(SourceId, Ages)> {
        let known = self.0.lock();
        known.iter().map(|(source, (health, heard))| (*source, health.ages.after(heard.elapsed()))).collect()
    }

    pub fn hear_health(&self, sources: Vec<(SourceId, Health)>, asked: Instant) {
        self.hear_ages(sources.iter().map(|(source, health)| (*source, health.ages)).collect(), asked);
        let mut known = self.0.lock();
        for (source, newer) in sources {
            known.entry(source).and_modify(|(health, _)| *health = Health { ages: health.ages, ..newer });
        }
    }

    pub fn sources(&self, snapshot: &Snapshot, wall: Timestamp) -> Vec<SourceStatus> {
        let (known, now) = (self.0.lock(), Instant::now());
        let status = |state: &SourceState| {
            let health = known.get(&state.source.id).map(|(health, heard)| health.after(now - *heard));
            source_status(state, health.unwrap_or_default(), wall)
        };
        snapshot.sources().map(status).collect()
    }
}

fn source_status(state: &SourceState, health: Health, wall: Timestamp) -> SourceStatus {
    // With no listing heard of, as after an outage of every node, the last commit is the last sign of life.
    let unheard = wall.since(state.totals.last_published.unwrap_or(state.source.added_at));
    SourceStatus {
        source: state.source.id,
        files_pending: health.files_pending,
        bytes_pending: health.bytes_pending,
        oldest_pending_seconds: health.ages.oldest_pending.as_ref().map(Duration::as_secs_f64),
        listing_age_seconds: health.ages.listing.unwrap_or(unheard).as_secs_f64(),
        full_listing_age_seconds: health.full_listing_age.as_ref().map(Duration::as_secs_f64),
        last_file_at: health.last_file_at,
        listing_error: health.listing_error,
        indexing_error: health.indexing_error,
        queue_error: health.queue_error,
        unknown_notifications: health.unknown_notifications,
    }
}
