//! Asks routers first, so that only the segments they name are probed.

use std::collections::HashMap;
use std::sync::Arc;

use spoor_catalog::{Catalog, Command, RegisterChange, RegisterUpdate};
use spoor_model::{ObjectId, SegmentId};
use spoor_segment::{Named, NamedPlans, Router};

use super::question::{Question, Selection};
use crate::job::Goal;
use crate::piece::{Piece, Work};
use crate::segment_groups::{Group, Groups, Member};

impl Question {
    /// How many routers and segments the question asks first. That is about its requests if it finds nothing.
    pub fn lookups(&self, selection: &Selection) -> usize {
        let (routers, unrouted) = Routes::default().plan(self, &selection.segments);
        routers.len() + unrouted.len()
    }
}

/// A segment to probe, and for which of a sweep's indicators if not for all.
pub type Target = (SegmentId, Option<NamedPlans>);

/// The segments of a query that wait for their router's answer, by router.
#[derive(Default)]
pub struct Routes(HashMap<ObjectId, Arc<Group>>);

impl Routes {
    /// Gives the pieces that ask routers, and the segments that must be probed anyway.
    pub fn plan(&mut self, question: &Question, segments: &Groups) -> (Vec<Piece>, Vec<SegmentId>) {
        let (mut pieces, mut unrouted) = (Vec::new(), Vec::new());
        for group in segments.groups() {
            let wanted = group.len();
            let excerpt_of = |router: &Router| match question.goal {
                _ if !question.tuning.routing || wanted < 2 || self.0.contains_key(&router.id()) => None,
                Goal::Sweep(_) => Some(router.whole(wanted)),
                _ => router.excerpt(&question.plans, wanted),
            };
            if let Some(router) = group.router()
                && let Some(excerpt) = excerpt_of(router)
            {
                pieces.push(Piece::new(
                    router.id(),
                    group.time,
                    question.probe_weight,
                    Work::Route(excerpt.into()),
                ));
                self.0.insert(router.id(), group.clone());
            } else {
                unrouted.extend(group.members().map(|member| member.id));
            }
        }
        (pieces, unrouted)
    }

    /// For segments that have left the query's snapshot, or that it will probe in another way. They must be grouped as those
    /// that were planned.
    pub fn leave_out(&mut self, segments: &Groups) {
        for left_out in segments.groups() {
            if let Some(waiting) = left_out.router().and_then(|router| self.0.get_mut(&router.id())) {
                *waiting = waiting.only(|segment| left_out.member(segment.meta.id).is_none());
            }
        }
    }

    /// The objects that the answer of a router shows to be damaged.
    pub fn damage_in(&self, router: ObjectId, named: &Named) -> Option<Vec<ObjectId>> {
        Some(named.damaged_objects(self.0.get(&router)?.router()?)).filter(|it| !it.is_empty())
    }

    /// The segments to probe now that a router has answered, and how many it has ruled out.
    pub fn answered(&mut self, router: ObjectId, named: &Named) -> (Vec<Target>, usize) {
        let Some(group) = self.0.remove(&router) else { return Default::default() };
        let target = |&Member { id, position, .. }: &Member| {
            let plans = named.plans_of(position);
            (!plans.is_empty()).then_some((id, Some(plans)))
        };
        let targets: Vec<Target> = match named.members().zip(group.router()) {
            // A router has thousands of members, and names a few.
            Some((positions, router)) => {
                positions.filter_map(|at| group.member(*router.members.get(at)?)).filter_map(target).collect()
            }
            None => group.members().filter_map(target).collect(),
        };
        let ruled_out = group.len() - targets.len();
        (targets, ruled_out)
    }

    /// All the segments that waited for a router that will not answer. None if `id` is no such router.
    pub fn unanswered(&mut self, id: ObjectId) -> Option<Vec<Target>> {
        Some(self.0.remove(&id)?.members().map(|member| (member.id, None)).collect())
    }
}

/// Upkeep then builds those objects again. With none, or too many, the router is dropped and its members are routed afresh.
pub async fn report_damage(catalog: Catalog, id: ObjectId, objects: Option<Vec<ObjectId>>) {
    let (name, snapshot) = (Router::register_name(id), catalog.latest());
    let Some(register) = snapshot.register(&name) else { return };
    let router = Router::decode(&register.value, &register.blobs);
    let marked = router.as_ref().zip(objects).and_then(|(router, objects)| router.with_damage(&objects));
    let (change, news) = match marked.as_ref().map(Router::encode) {
        Some(_) if marked == router => return,
        Some((value, blobs)) => (RegisterChange::Set { value: value.into(), blobs }, "will be mended"),
        None => (RegisterChange::Delete, "is dropped, and will be built again"),
    };
    let registers = vec![RegisterUpdate { name, expected: Some(register.version), change }];
    if catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.is_ok() {
        tracing::warn!(router = %id, "a damaged router {news}");
    }
}
