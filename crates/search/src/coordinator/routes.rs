//! Asks routers first, so that only the segments they name are probed.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use spoor_catalog::{Catalog, Command, RegisterUpdate, Snapshot};
use spoor_model::{ObjectId, SegmentId, SegmentMeta, Seq, TimeRange};
use spoor_segment::{Named, Router};

use super::question::{Question, Selection};
use crate::job::Goal;
use crate::piece::{Piece, Work};

/// The routers of one snapshot. They hold for any other too, since segments never change.
#[derive(Default)]
pub struct Routers {
    /// Each with its register's name and version.
    all: Vec<(String, Seq, Arc<Router>)>,
    /// A segment's router, and its place among that one's members.
    places: foldhash::HashMap<SegmentId, (usize, usize)>,
}

/// Decoding a year's routers takes longer than a hunt, so that is done only when they change.
#[derive(Default)]
pub struct KnownRouters(Mutex<Arc<Routers>>);

impl KnownRouters {
    pub fn of(&self, snapshot: &Snapshot) -> Arc<Routers> {
        let mut known = self.0.lock();
        let versions =
            || snapshot.registers(Router::REGISTERS).map(|(name, register)| (name, register.version));
        if !versions().eq(known.all.iter().map(|(name, version, _)| (name.as_str(), *version))) {
            *known = Arc::new(known.updated(snapshot));
        }
        known.clone()
    }

    /// How many routers and segments the question asks first. That is about its requests if it finds nothing.
    pub fn lookups(&self, question: &Question, selection: &Selection) -> usize {
        let segments = selection.segments.iter().map(Arc::as_ref);
        let (routers, unrouted) = Routes::default().plan(&self.of(&selection.snapshot), question, segments);
        routers.len() + unrouted.len()
    }
}

impl Routers {
    fn updated(&self, snapshot: &Snapshot) -> Self {
        let mut routers = Self::default();
        for (name, register) in snapshot.registers(Router::REGISTERS) {
            let decoded =
                self.all.iter().find(|(known, ..)| known == name).map(|(.., router)| router.clone());
            let Some(router) =
                decoded.or_else(|| Router::decode(&register.value, &register.blobs).map(Arc::new))
            else {
                continue;
            };
            let number = routers.all.len();
            routers
                .places
                .extend(router.members.iter().enumerate().map(|(place, &id)| (id, (number, place))));
            routers.all.push((name.to_owned(), register.version, router));
        }
        routers
    }
}

/// A segment to probe, and for which of a sweep's indicators if not for all.
pub type Target = (SegmentId, Option<Vec<u32>>);

/// The segments of a query that wait for their router's answer, by router, each with its place.
#[derive(Default)]
pub struct Routes(HashMap<ObjectId, Vec<(usize, SegmentId)>>);

impl Routes {
    /// Gives the pieces that ask routers, and the segments that must be probed anyway.
    pub fn plan<'a>(
        &mut self,
        routers: &Routers,
        question: &Question,
        segments: impl Iterator<Item = &'a SegmentMeta>,
    ) -> (Vec<Piece>, Vec<SegmentId>) {
        let (mut pieces, mut unrouted) = (Vec::new(), Vec::new());
        let mut wanted = vec![(TimeRange::EMPTY, Vec::new()); routers.all.len()];
        for meta in segments {
            match routers.places.get(&meta.id).filter(|_| question.tuning.routing) {
                Some(&(router, place)) => {
                    let (time, members) = &mut wanted[router];
                    *time = time.hull(meta.time);
                    members.push((place, meta.id));
                }
                None => unrouted.push(meta.id),
            }
        }
        for ((.., router), (time, members)) in routers.all.iter().zip(wanted) {
            let excerpt = match question.goal {
                _ if members.len() < 2 || self.0.contains_key(&router.id()) => None,
                Goal::Sweep(_) => Some(router.whole(members.len())),
                _ => router.excerpt(&question.plans, members.len()),
            };
            match excerpt {
                Some(excerpt) => {
                    pieces.push(Piece::new(
                        router.id(),
                        time,
                        question.probe_weight,
                        Work::Route(excerpt.into()),
                    ));
                    self.0.insert(router.id(), members);
                }
                None => unrouted.extend(members.into_iter().map(|(_, id)| id)),
            }
        }
        (pieces, unrouted)
    }

    /// For segments that have left the query's snapshot, or that it will probe in another way.
    pub fn leave_out(&mut self, is_left_out: impl Fn(&SegmentId) -> bool) {
        self.0.values_mut().for_each(|members| members.retain(|(_, id)| !is_left_out(id)));
    }

    /// The segments to probe now that a router has answered, and how many it has ruled out.
    pub fn answered(&mut self, router: ObjectId, named: &Named) -> (Vec<Target>, usize) {
        let members = self.0.remove(&router).unwrap_or_default();
        let target = |&(place, id): &(usize, SegmentId)| {
            let plans = named.plans_of(place);
            (!plans.is_empty()).then_some((id, Some(plans)))
        };
        let targets: Vec<Target> = members.iter().filter_map(target).collect();
        let ruled_out = members.len() - targets.len();
        (targets, ruled_out)
    }

    /// All the segments that waited for a router that will not answer. None if `id` is no such router.
    pub fn unanswered(&mut self, id: ObjectId) -> Option<Vec<Target>> {
        Some(self.0.remove(&id)?.into_iter().map(|(_, id)| (id, None)).collect())
    }
}

/// Upkeep then routes its members afresh.
pub async fn discard_router(catalog: Catalog, id: ObjectId) {
    let name = Router::register_name(id);
    let Some(version) = catalog.latest().register(&name).map(|register| register.version) else { return };
    let registers = vec![RegisterUpdate::delete(name, version)];
    if catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.is_ok() {
        tracing::warn!(router = %id, "a damaged router is dropped, and will be built again");
    }
}
