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

pub struct WidePlan {
    generation: Generation,
    members: Vec<SegmentId>,
    log_bytes: u64,
    bands: Vec<Band>,
    key_bytes: u64,
    parts: u32,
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
            id: router.id(),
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
            generation,
            key_bytes,
            name,
        };
        plan.add_members(&members, task_bytes);
        let is_needed = |it: &Input| it.renumbering.iter().any(|it| it.members.iter().any(Option::is_some));
        plan.routers.retain(is_needed);
        Ok(plan)
    }

    fn add_members(&mut self, members: &[Member<'_>], task_bytes: u64) {
        let networks = Vec::from_iter(WIDE_TABLES.into_iter().filter(|&it| is_scattered(it)));
        let fresh = members.iter().filter(|it| it.from.is_none());
        let network_bytes: u64 = fresh.map(|it| key_bytes(&it.layout, &networks)).sum();
        let batch_bytes = (task_bytes as f64 * NETWORK_BYTES_PER_TASK_BYTE) as u64;
        // Each task would have to read all of them.
        let are_sorted_first = self.parts > 1 && network_bytes > batch_bytes;
        for (band, alike) in members.chunk_by(|a, b| a.width == b.width).enumerate() {
            self.bands.push(Band { width: alike[0].width, members: alike.len() as u16 });
            for (Member { meta, layout, from, .. }, member) in alike.iter().zip(0..) {
                if let Some((router, number)) = *from {
                    self.routers[router]
                        .renumbering
                        .iter_mut()
                        .for_each(|it| it.members[number] = Some(member));
                    continue;
                }
                let source = |keys| Source { meta: (*meta).clone(), band, member: member.into(), keys };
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
    }

    /// The size of the members' keys.
    pub fn input_bytes(&self) -> u64 {
        self.key_bytes
    }

    /// The tasks that must be done before the others. Networks lie in their segments in order of address, and these sort them
    /// by position. No register will name their objects, so those are collected as abandoned uploads.
    pub fn preparations(&mut self) -> Vec<WideTask> {
        let batches = std::mem::take(&mut self.batches).into_iter().zip(self.parts..);
        let task = |((segments, key_bytes), number)| WideTask {
            bands: self.bands.clone(),
            part: 0,
            parts: 1,
            routers: Vec::new(),
            object: self.name_of(number),
            key_bytes,
            segments,
        };
        let tasks = Vec::from_iter(batches.map(task));
        self.unprepared = tasks.len();
        tasks
    }

    pub fn prepared(&mut self, written: Vec<WidePart>) {
        assert_eq!(written.len(), std::mem::take(&mut self.unprepared), "a router needs every preparation");
        let input = |WidePart { part, .. }| Input {
            id: part.object,
            renumbering: None,
            all_parts: 1,
            first_part: 0,
            parts: vec![part],
        };
        self.routers.extend(written.into_iter().map(input));
    }

    pub fn tasks(&self) -> usize {
        self.parts as usize
    }

    pub fn task(&self, number: usize) -> WideTask {
        assert!(self.batches.is_empty() && self.unprepared == 0, "the preparations come first");
        let (part, parts) = (number as u32, self.parts);
        let excerpt = |input: &Input| {
            let these = Span::ALL.shares_with(Span::ALL.share(part, parts), input.all_parts);
            let parts = input.parts[these.start as usize..these.end as usize].to_vec();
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
        Router {
            generation: self.generation,
            members: self.members,
            log_bytes: self.log_bytes,
            pages: parts.iter().map(|it| it.part.pages).collect(),
            objects: parts.iter().map(|it| it.part.object).collect(),
            wide: Some(Wide { bands: self.bands, bytes: parts.iter().map(|it| it.bytes).sum() }),
        }
    }
}
