//! Gives each member of a new router its width and its number, and cuts the work into tasks. No I/O.

use foldhash::HashMap;
use spoor_model::{ObjectId, SegmentId, SegmentMeta};

use super::input::{Input, Renumbering};
use super::task::{Source, WidePart, WideTask};
use super::{Band, Span};
use crate::key::Key;
use crate::router::position::{WIDE_TABLES, exact_bits, is_scattered, key_bytes};
use crate::router::{Router, Wide};
use crate::table::Layout;
use crate::{Generation, SegmentError};

/// A table does not say how many keys it has. Rare ones take 5 bytes of it, and common ones more.
const TABLE_BYTES_PER_KEY: f64 = 5.0;
/// A member of a small estate is still named in vain for only one key in so many.
const ESTATE_SEGMENTS_MIN: usize = 1024;
/// What a register's value has room for. The parts of a larger router are larger.
const PARTS_MAX: u64 = 1 << 18;
/// Networks are sorted in memory, and take less of their table than other keys do.
const NETWORK_BYTES_PER_TASK_BYTE: f64 = 0.25;
/// To mend a part, a task keeps only that part's networks. So it may read up to this many times as much.
const MENDING_GROWTH_MAX: u32 = 64;
/// In place of a member whose keys could not be had for a mended part.
const NO_MEMBER: SegmentId = ObjectId { born: 0, random: 0 };

pub struct WidePlan {
    generation: Generation,
    members: Vec<SegmentId>,
    log_bytes: u64,
    bands: Vec<Band>,
    key_bytes: u64,
    parts: u32,
    /// Set if only this one is written.
    mended: Option<u32>,
    /// With all their parts.
    routers: Vec<Input>,
    segments: Vec<Source>,
    /// The networks that are sorted beforehand, in batches, each with its size.
    batches: Vec<(Vec<Source>, u64)>,
    /// How many of those have been handed out, and have yet to come back.
    unprepared: usize,
    name: ObjectId,
}

struct Member<'a> {
    meta: &'a SegmentMeta,
    layout: Layout,
    width: u8,
    /// Its router among the inputs, and its number there.
    from: Option<(usize, usize)>,
}

/// A member whose keys are read, with its place.
struct Fresh<'a> {
    meta: &'a SegmentMeta,
    layout: Layout,
    band: usize,
    member: u16,
}

/// An absent key then meets a fingerprint in about one of all the estate's segments.
fn width_for(layout: &Layout, estate_segments: usize) -> u8 {
    let keys = (key_bytes(layout, &WIDE_TABLES) as f64 / TABLE_BYTES_PER_KEY).max(1.0);
    let width = (keys * estate_segments.max(ESTATE_SEGMENTS_MIN) as f64).log2().round();
    (width as u32).min(exact_bits(layout)).min(Band::WIDTH_MAX.into()) as u8
}

impl WidePlan {
    /// A member that is in one of the wide `routers` is not read. Each task stands for about `task_bytes` of the
    /// members' tables, and writes under half as much. The objects' names follow `name`.
    pub fn new<'a>(
        members: impl IntoIterator<Item = &'a SegmentMeta>,
        routers: &[Router],
        estate_segments: usize,
        task_bytes: u64,
        name: ObjectId,
    ) -> Result<Self, SegmentError> {
        let routers = Vec::from_iter(routers.iter().filter_map(|it| Some((it, &it.wide.as_ref()?.bands))));
        let mut known = HashMap::default();
        for (at, (router, bands)) in routers.iter().enumerate() {
            let widths = bands.iter().flat_map(|band| std::iter::repeat_n(band.width, band.members.into()));
            known.extend(router.members.iter().zip(widths.enumerate()).map(|(id, it)| (*id, (at, it))));
        }
        let member = |meta: &'a SegmentMeta| {
            let (layout, known) = (Layout::decode(meta)?, known.get(&meta.id));
            let width = known.map_or_else(|| width_for(&layout, estate_segments), |(_, (_, width))| *width);
            Ok(Member { meta, layout, width, from: known.map(|&(router, (number, _))| (router, number)) })
        };
        let mut members: Vec<Member<'_>> =
            members.into_iter().map(member).collect::<Result<_, SegmentError>>()?;
        assert!((1..=Router::WIDE_MEMBERS_MAX).contains(&members.len()));
        let generation = Generation::of(members[0].meta);
        assert!(
            members.iter().all(|it| Generation::of(it.meta) == generation),
            "a key means nothing in another"
        );
        // A key is often in segments that are neighbours in time, and a list of neighbours is short.
        members.sort_by_key(|it| (it.width, it.meta.time.to, it.meta.id));

        let input = |&(router, bands): &(&Router, &Vec<Band>)| Input {
            renumbering: Some(Renumbering {
                bands: bands.clone(),
                members: vec![None; router.members.len()],
            }),
            all_parts: router.objects.len() as u32,
            first_part: 0,
            parts: (0..router.objects.len() as u32).map(|at| router.part(at)).collect(),
        };
        let key_bytes: u64 = members.iter().map(|it| key_bytes(&it.layout, &WIDE_TABLES)).sum();
        let mut plan = Self {
            members: members.iter().map(|it| it.meta.id).collect(),
            log_bytes: members.iter().map(|it| it.meta.log_bytes).sum(),
            parts: key_bytes.div_ceil(task_bytes).clamp(1, PARTS_MAX) as u32,
            routers: routers.iter().map(input).collect(),
            bands: Vec::new(),
            segments: Vec::new(),
            batches: Vec::new(),
            unprepared: 0,
            mended: None,
            generation,
            key_bytes,
            name,
        };
        let mut fresh = Vec::new();
        for (band, alike) in members.chunk_by(|a, b| a.width == b.width).enumerate() {
            plan.bands.push(Band { width: alike[0].width, members: alike.len() as u16 });
            for (&Member { meta, ref layout, from, .. }, member) in alike.iter().zip(0..) {
                match from {
                    Some((router, number)) => plan.routers[router]
                        .renumbering
                        .iter_mut()
                        .for_each(|it| it.members[number] = Some(member)),
                    None => fresh.push(Fresh { meta, layout: layout.clone(), band, member }),
                }
            }
        }
        plan.add_sources(&fresh, task_bytes);
        let is_needed = |it: &Input| it.renumbering.iter().any(|it| it.members.iter().any(Option::is_some));
        plan.routers.retain(is_needed);
        Ok(plan)
    }

    /// Builds the router's [damaged part](Router::damaged_part) again, from those members that `meta_of` has. The others
    /// cease to be members. None if it has no such part.
    pub fn to_mend<'a>(
        router: &Router,
        meta_of: impl Fn(SegmentId) -> Option<&'a SegmentMeta>,
        task_bytes: u64,
        name: ObjectId,
    ) -> Result<Option<Self>, SegmentError> {
        let Some((part, wide)) = router.damaged_part().zip(router.wide.as_ref()) else { return Ok(None) };
        let places =
            wide.bands.iter().enumerate().flat_map(|(at, band)| (0..band.members).map(move |it| (at, it)));
        let live = router.members.iter().zip(places).filter_map(|(id, place)| Some((meta_of(*id)?, place)));
        let fresh = |(meta, (band, member))| Ok(Fresh { meta, layout: Layout::decode(meta)?, band, member });
        let fresh = live.map(fresh).collect::<Result<Vec<_>, SegmentError>>()?;
        let mut plan = Self {
            generation: router.generation,
            members: router.members.iter().map(|&id| meta_of(id).map_or(NO_MEMBER, |_| id)).collect(),
            log_bytes: router.log_bytes,
            bands: wide.bands.clone(),
            key_bytes: fresh.iter().map(|it| key_bytes(&it.layout, &WIDE_TABLES)).sum(),
            parts: router.objects.len() as u32,
            mended: Some(part),
            routers: Vec::new(),
            segments: Vec::new(),
            batches: Vec::new(),
            unprepared: 0,
            name,
        };
        plan.add_sources(&fresh, task_bytes * u64::from(plan.parts.min(MENDING_GROWTH_MAX)));
        Ok(Some(plan))
    }

    fn add_sources(&mut self, members: &[Fresh<'_>], task_bytes: u64) {
        let networks = Vec::from_iter(WIDE_TABLES.into_iter().filter(|&it| is_scattered(it)));
        let network_bytes: u64 = members.iter().map(|it| key_bytes(&it.layout, &networks)).sum();
        let batch_bytes = (task_bytes as f64 * NETWORK_BYTES_PER_TASK_BYTE) as u64;
        // Each task would have to read all of them.
        let are_sorted_first = self.parts > 1 && network_bytes > batch_bytes;
        for &Fresh { meta, ref layout, band, member } in members {
            let source = |keys| Source { meta: meta.clone(), band, member: member.into(), keys };
            let (early, tables): (Vec<_>, Vec<_>) =
                WIDE_TABLES.into_iter().partition(|&it| are_sorted_first && is_scattered(it));
            self.segments.push(source(tables.into_iter().map(|table| (table, 0..=Key::MAX)).collect()));
            for (table, part) in
                early.iter().flat_map(|&it| layout.table(it).iter().map(move |part| (it, part)))
            {
                let (source, bytes) = (source(vec![(table, part.keys())]), part.stream_bytes());
                match self.batches.last_mut().filter(|(_, before)| before + bytes <= batch_bytes) {
                    Some((batch, before)) => {
                        batch.push(source);
                        *before += bytes;
                    }
                    None => self.batches.push((vec![source], bytes)),
                }
            }
        }
    }

    /// The one of so many shares of the positions for which networks are sorted.
    fn share_prepared(&self) -> (u32, u32) {
        self.mended.map_or((0, 1), |part| (part, self.parts))
    }

    /// The size of the members' keys.
    pub fn input_bytes(&self) -> u64 {
        self.key_bytes
    }

    /// The tasks that must be done before the others. Networks lie in their segments in order of address, and these sort them
    /// by position. No register will name their objects, so those are collected as abandoned uploads.
    pub fn preparations(&mut self) -> Vec<WideTask> {
        let batches = std::mem::take(&mut self.batches).into_iter().zip(self.parts..);
        let (part, parts) = self.share_prepared();
        let task = |((segments, key_bytes), number): ((_, u64), _)| WideTask {
            bands: self.bands.clone(),
            part,
            parts,
            routers: Vec::new(),
            object: self.name_of(number),
            key_bytes: key_bytes / u64::from(parts),
            segments,
        };
        let tasks = Vec::from_iter(batches.map(task));
        self.unprepared = tasks.len();
        tasks
    }

    pub fn prepared(&mut self, written: Vec<WidePart>) {
        assert_eq!(written.len(), std::mem::take(&mut self.unprepared), "a router needs every preparation");
        let (first_part, all_parts) = self.share_prepared();
        let input =
            |WidePart { part, .. }| Input { renumbering: None, all_parts, first_part, parts: vec![part] };
        self.routers.extend(written.into_iter().map(input));
    }

    pub fn tasks(&self) -> usize {
        self.mended.map_or(self.parts as usize, |_| 1)
    }

    pub fn task(&self, number: usize) -> WideTask {
        assert!(self.batches.is_empty() && self.unprepared == 0, "the preparations come first");
        let (part, parts) = (self.mended.unwrap_or(number as u32), self.parts);
        let excerpt = |input: &Input| {
            let these = Span::ALL.shares_with(Span::ALL.share(part, parts), input.all_parts);
            let parts = these.clone().map(|at| input.parts[(at - input.first_part) as usize]).collect();
            Input { renumbering: input.renumbering.clone(), first_part: these.start, parts, ..*input }
        };
        WideTask {
            bands: self.bands.clone(),
            key_bytes: self.key_bytes / u64::from(parts),
            routers: self.routers.iter().map(excerpt).collect(),
            segments: self.segments.clone(),
            object: self.name_of(part),
            part,
            parts,
        }
    }

    fn name_of(&self, number: u32) -> ObjectId {
        ObjectId { random: self.name.random.wrapping_add(number.into()), ..self.name }
    }

    /// Takes the part of each task, in task order.
    pub fn finish(self, parts: &[WidePart]) -> Router {
        assert_eq!(parts.len(), self.tasks(), "a router needs the part of every task");
        assert!(self.mended.is_none(), "the other parts are the old router's");
        let bytes = parts.iter().map(|it| it.bytes).sum();
        Router {
            generation: self.generation,
            members: self.members,
            log_bytes: self.log_bytes,
            pages: parts.iter().map(|it| it.part.pages).collect(),
            objects: parts.iter().map(|it| it.part.object).collect(),
            wide: Some(Wide { bands: self.bands, bytes, damaged: Default::default(), id: None }),
        }
    }

    /// The router as it is by now, with the part that was written in place of the damaged one.
    pub fn finish_mending(self, mut router: Router, WidePart { part, .. }: WidePart) -> Router {
        let (id, number) = (router.id(), self.mended.expect("the plan is to mend a router"));
        (router.objects[number as usize], router.pages[number as usize]) = (part.object, part.pages);
        // Another planner may have mended another part meanwhile, without some member.
        let lacking = router.members.iter_mut().zip(self.members).filter(|(_, own)| *own == NO_MEMBER);
        lacking.for_each(|(member, _)| *member = NO_MEMBER);
        let wide = router.wide.as_mut().expect("only wide routers are mended");
        wide.damaged.remove(&number);
        wide.id = Some(id);
        router
    }
}
