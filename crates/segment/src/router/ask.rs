//! Asks a router which of its members may hold a match.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_model::ObjectId;
use spoor_store::Reader;

use super::named::Named;
use super::page::{PAGE_BYTES, find};
use super::position::{Line, Position, locate};
use super::route::{Answers, Members, Route};
use super::wide::{self, Band};
use super::{DAMAGED_PARTS_MAX, Router, RouterPart};
use crate::table::{Extent, Fetcher};
use crate::{Generation, Plan, SegmentError};

/// Past so many members named in all, a plan that names many stands for every member. That bounds a sweep's answer.
const NAMED_MAX: usize = 1 << 20;
const MANY_MEMBERS: u32 = 256;
/// The read may be at fault, and not the object.
const TRIES_OF_A_DAMAGED_PART: usize = 3;

/// As much of a router's record as some plans need. The whole can be some megabytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    id: ObjectId,
    form: Form,
    members: u32,
    /// How many of those the query would otherwise probe.
    wanted: usize,
    all_parts: u32,
    parts: BTreeMap<u32, RouterPart>,
}

/// The first two have the bytes of a [`Generation`], which is what format 5 sends.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Form {
    NarrowOfFirst,
    Narrow,
    Wide(Generation, Vec<Band>),
}

impl Form {
    fn of(router: &Router) -> Self {
        match (&router.wide, router.generation) {
            (Some(wide), generation) => Self::Wide(generation, wide.bands.clone()),
            (None, Generation::First) => Self::NarrowOfFirst,
            (None, Generation::Current) => Self::Narrow,
        }
    }

    fn route(&self, plan: &Plan, wanted: usize) -> Option<Route> {
        let line = match self {
            Self::NarrowOfFirst => Line::narrow(Generation::First),
            Self::Narrow => Line::narrow(Generation::Current),
            Self::Wide(generation, _) => Line::wide(*generation),
        };
        Route::new(plan, line, wanted)
    }
}

impl Router {
    /// For any plans, in a query that would otherwise probe `wanted` of the members.
    pub fn whole(&self, wanted: usize) -> Excerpt {
        self.with_parts(0..self.objects.len() as u32, wanted)
    }

    /// For just these plans. None unless the router narrows each of them.
    pub fn excerpt(&self, plans: &[Plan], wanted: usize) -> Option<Excerpt> {
        let (form, mut keys) = (Form::of(self), Vec::new());
        for plan in plans {
            form.route(plan, wanted)?.all_keys(&mut keys);
        }
        Some(self.with_parts(keys.into_iter().map(|key| locate(key, self.objects.len() as u32).0), wanted))
    }

    fn with_parts(&self, parts: impl Iterator<Item = u32>, wanted: usize) -> Excerpt {
        let parts = parts.filter(|at| self.wide.as_ref().is_none_or(|wide| !wide.damaged.contains(at)));
        Excerpt {
            id: self.id(),
            form: Form::of(self),
            members: self.members.len() as u32,
            wanted,
            all_parts: self.objects.len() as u32,
            parts: parts.map(|at| (at, self.part(at))).collect(),
        }
    }
}

impl Excerpt {
    /// One round trip, or two if a plan's rarest key is in many members and it has others. A wide router can take
    /// [more](wide::find) for such a key.
    pub async fn ask(&self, reader: &Reader, plans: &[Plan]) -> Result<Named, SegmentError> {
        let routes: Vec<_> = plans.iter().map(|plan| self.form.route(plan, self.wanted)).collect();
        let (fetcher, mut answers) = (Fetcher::of_blobs(reader.clone()), Answers::default());
        let (mut first, mut further, mut damaged) = Default::default();
        routes.iter().flatten().for_each(|route| route.first_keys(&mut first));
        self.look_up_around_damage(&fetcher, first, &mut answers, &mut damaged).await?;
        routes.iter().flatten().for_each(|route| route.further_keys(&answers, &mut further));
        self.look_up_around_damage(&fetcher, further, &mut answers, &mut damaged).await?;

        let (mut everywhere, mut by_member, mut total) = (Vec::new(), BTreeMap::<_, Vec<_>>::new(), 0);
        for (plan, route) in (0..).zip(routes) {
            let members = route.and_then(|route| route.members(&answers));
            match members.filter(|members| total < NAMED_MAX || members.len() < MANY_MEMBERS) {
                None => everywhere.push(plan),
                Some(members) => {
                    total += members.len() as usize;
                    members.iter().for_each(|at| by_member.entry(at).or_default().push(plan))
                }
            }
        }
        Ok(Named::new(everywhere, by_member, damaged))
    }

    /// A key whose part is damaged, or is not in the excerpt, gets no answer and so stands for every member.
    async fn look_up_around_damage(
        &self,
        fetcher: &Fetcher,
        mut keys: Vec<Position>,
        answers: &mut Answers,
        damaged: &mut Vec<u32>,
    ) -> Result<(), SegmentError> {
        keys.sort_unstable();
        keys.dedup();
        let may_be_mended = matches!(self.form, Form::Wide(..)) && self.all_parts > 1;
        let mut failures = Vec::new();
        loop {
            let is_sound = |part: u32| self.parts.contains_key(&part) && !damaged.contains(&part);
            keys.retain(|&key| is_sound(locate(key, self.all_parts).0));
            let Err(error) = self.look_up(fetcher, &keys, answers).await else { return Ok(()) };
            keys.iter().for_each(|key| _ = answers.remove(key));
            let is_blamed = |it: &RouterPart| matches!(error, SegmentError::Corrupt { segment, .. } if segment == it.object);
            let blamed = self.parts.iter().find(|(_, part)| is_blamed(part));
            let Some((&part, _)) = blamed
                .filter(|_| may_be_mended && failures.len() < TRIES_OF_A_DAMAGED_PART * DAMAGED_PARTS_MAX)
            else {
                return Err(error);
            };
            failures.push(part);
            if failures.iter().filter(|it| **it == part).count() == TRIES_OF_A_DAMAGED_PART {
                damaged.push(part);
            }
        }
    }

    async fn look_up(
        &self,
        fetcher: &Fetcher,
        keys: &[Position],
        answers: &mut Answers,
    ) -> Result<(), SegmentError> {
        answers.extend(keys.iter().map(|&key| (key, Members::default())));
        let mut add = |key, member| answers.entry(key).or_default().add(member);
        if let Form::Wide(_, bands) = &self.form {
            let router = wide::Stored { bands, all_parts: self.all_parts, parts: &self.parts };
            return wide::find(fetcher, router, keys, add).await;
        }
        let place = |key: Position| {
            let (part, in_part) = locate(key, self.all_parts);
            let RouterPart { object, pages } = self.parts[&part];
            let (page, in_page) = locate(in_part, pages);
            (key, (object, u64::from(page) * PAGE_BYTES as u64), in_page)
        };
        let places: Vec<_> = keys.iter().copied().map(place).collect();
        let pages: Vec<_> = places.chunk_by(|(_, a, _), (_, b, _)| a == b).collect();
        let extent =
            |(object, start)| Extent { segment: self.id, object, range: start..start + PAGE_BYTES as u64 };
        let extents: Vec<Extent> = pages.iter().map(|in_page| extent(in_page[0].1)).collect();
        let read = fetcher.read_each(&extents, |index, page| {
            let wanted = pages[index];
            let in_page = Vec::from_iter(wanted.iter().map(|&(.., position)| position));
            find(&page, wanted[0].1, self.members, &in_page, |at, member| add(wanted[at].0, member))
        });
        read.await
    }
}
