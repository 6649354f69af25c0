//! A sum's payments under its alerts, packed. They start no window, but a late refund must not count without them.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use bigdecimal::BigDecimal;
use serde::{Deserialize, Serialize};
use spoor_model::{SourceId, Timestamp};
use spoor_query::text::Number;

use super::event::{Event, Kind, Progress};
use crate::counting::{Exact, decimal};

/// A chunk is unpacked whole, if a window has only part of it.
const PAYMENTS_IN_A_CHUNK: usize = 1_024;

/// Late ones make chunks of their own, so chunks may overlap in time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Payments(Vec<Chunk>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub source: Option<SourceId>,
    pub first: Timestamp,
    pub last: Timestamp,
    /// The latest, by the stopwatch.
    pub arrived: Timestamp,
    /// The earliest that holds one of its lines.
    pub batch: u64,
    /// As text, since it may have any number of digits.
    total: Box<str>,
    /// Each step to the next instant, and what was paid then (postcard).
    steps: Box<[u8]>,
}

impl Chunk {
    fn of(events: &[Event]) -> Self {
        let arrived = events.iter().map(|it| it.arrived).fold(Timestamp::MIN, Timestamp::max);
        let batch = events.iter().map(|it| it.line.batch).fold(u64::MAX, u64::min);
        let payments = Vec::from_iter(events.iter().map(|it| (it.time, it.amount())));
        Self::new(&payments, events[0].source, arrived, batch)
    }

    fn new(
        payments: &[(Timestamp, Number)],
        source: Option<SourceId>,
        arrived: Timestamp,
        batch: u64,
    ) -> Self {
        let (first, mut steps) = (payments[0].0, Vec::new());
        let mut last = first;
        for &(time, amount) in payments {
            steps.push((time.0.abs_diff(last.0), amount));
            last = time;
        }
        steps.dedup_by(|(step, amount), (_, sum)| {
            *step == 0 && exact_sum(*amount, *sum).inspect(|both| *sum = *both).is_some()
        });
        Self {
            source,
            first,
            last,
            arrived,
            batch,
            total: steps.iter().map(|it| decimal(it.1)).sum::<BigDecimal>().to_string().into(),
            steps: postcard::to_stdvec(&steps).expect("plain data always encodes").into(),
        }
    }

    fn payments(&self) -> impl Iterator<Item = (Timestamp, Number)> {
        let steps: Vec<(u64, Number)> = postcard::from_bytes(&self.steps).unwrap_or_default();
        steps.into_iter().scan(self.first, |time, (step, amount)| {
            time.0 = time.0.saturating_add_unsigned(step);
            Some((*time, amount))
        })
    }

    /// As matches that have been judged, and have no line.
    pub fn events(&self) -> impl Iterator<Item = Event> {
        self.payments().map(|(time, number)| {
            let event = Event::new(time, self.arrived).with_exact(Some(Exact { number, count: 1 }));
            Event { source: self.source, kind: Kind::Live, progress: Progress::Judged, ..event }
        })
    }

    /// With only the payments of some instants, if it has any.
    pub fn only(&self, keep: impl Fn(Timestamp) -> bool) -> Option<Self> {
        let rest = Vec::from_iter(self.payments().filter(|(time, _)| keep(*time)));
        (!rest.is_empty()).then(|| Self::new(&rest, self.source, self.arrived, self.batch))
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.total.len() + self.steps.len()
    }
}

fn exact_sum(a: Number, b: Number) -> Option<Number> {
    let sum = decimal(a) + decimal(b);
    Number::parse(sum.to_string().as_bytes()).filter(|number| decimal(*number) == sum)
}

impl Payments {
    pub fn add(&mut self, mut events: Vec<Event>) {
        events.sort_by_key(|it| (it.source, it.time));
        let of_one_source = events.chunk_by(|a, b| a.source == b.source);
        self.0.extend(of_one_source.flat_map(|it| it.chunks(PAYMENTS_IN_A_CHUNK)).map(Chunk::of));
    }

    /// For windows that start at `from` or later.
    pub fn sums_from(&self, from: Timestamp) -> Sums<'_> {
        let chunks = self.0.iter().enumerate().filter(|(_, it)| from <= it.last);
        let ahead = chunks.map(|(at, it)| Reverse((it.first, at, None))).collect();
        let passed = Passed { chunks: &self.0, ahead, total: BigDecimal::default() };
        Sums { before: passed.clone(), through: passed }
    }

    pub fn chunks(&self) -> &[Chunk] {
        &self.0
    }

    pub fn split_before(&mut self, end: Timestamp) -> Self {
        Self(self.0.extract_if(.., |chunk| chunk.first < end).collect())
    }

    pub fn join(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub fn remove_instants(&mut self, source: SourceId, instants: &BTreeSet<Timestamp>) {
        self.0.retain_mut(|chunk| {
            if chunk.source != Some(source) || instants.range(chunk.first..=chunk.last).next().is_none() {
                return true;
            }
            chunk.only(|time| !instants.contains(&time)).map(|rest| *chunk = rest).is_some()
        });
    }

    pub fn retain(&mut self, keep: impl FnMut(&Chunk) -> bool) {
        self.0.retain(keep);
    }
}

/// The sums of a window that slides forward. Each of its ends reads a payment at most once.
pub struct Sums<'a> {
    before: Passed<'a>,
    through: Passed<'a>,
}

impl Sums<'_> {
    /// Both ends are included, and neither may be earlier than in the last call.
    pub fn between(&mut self, from: Timestamp, to: Timestamp) -> BigDecimal {
        self.through.pass(|time| time <= to) - self.before.pass(|time| time < from)
    }
}

/// The time of a chunk's next payment, the chunk's position, and once it is begun, its steps from that amount on.
type Next<'a> = (Timestamp, usize, Option<&'a [u8]>);

#[derive(Clone)]
struct Passed<'a> {
    chunks: &'a [Chunk],
    ahead: BinaryHeap<Reverse<Next<'a>>>,
    total: BigDecimal,
}

impl<'a> Passed<'a> {
    fn pass(&mut self, is_passed: impl Fn(Timestamp) -> bool) -> &BigDecimal {
        while let Some(&Reverse(next @ (time, at, rest))) = self.ahead.peek()
            && is_passed(time)
        {
            self.ahead.pop();
            if rest.is_none() && is_passed(self.chunks[at].last) {
                self.total += self.chunks[at].total.parse::<BigDecimal>().unwrap_or_default();
            } else if let Some(following) = self.add_one(next) {
                self.ahead.push(Reverse(following));
            }
        }
        &self.total
    }

    fn add_one(&mut self, (time, at, rest): Next<'a>) -> Option<Next<'a>> {
        // The steps start with their number, and the first is zero.
        let begin = || Some(postcard::take_from_bytes::<(usize, u64)>(&self.chunks[at].steps).ok()?.1);
        let (amount, rest) = postcard::take_from_bytes::<Number>(rest.or_else(begin)?).ok()?;
        self.total += decimal(amount);
        let (step, rest) = postcard::take_from_bytes::<u64>(rest).ok()?;
        Some((Timestamp(time.0.saturating_add_unsigned(step)), at, Some(rest)))
    }
}

#[test]
fn every_sum_is_exact_whatever_the_order_of_adding() {
    let (mut packed, mut plain) = (Payments::default(), Vec::new());
    for round in 0..12i64 {
        let payment = |at: i64| Event {
            source: Some(SourceId((at % 7 / 6) as u32)),
            value: [0.1, 250.0, 1e-30, 1e30, at as f64][at as usize % 5].to_bits(),
            ..Event::new(Timestamp((at * at + round * 7_919) % 1_009 - 500), Timestamp(0))
        };
        let events = Vec::from_iter((0..round * 150).map(payment));
        plain.extend(events.clone());
        packed.add(events);
    }
    for length in [0, 60, 2_000] {
        let mut sliding = packed.sums_from(Timestamp(-520));
        for from in (-520..520).step_by(37) {
            let (from, to) = (Timestamp(from), Timestamp(from + length));
            let within = plain.iter().filter(|it| (from..=to).contains(&it.time));
            let sum = within.map(Event::number).sum::<BigDecimal>();
            assert_eq!(packed.sums_from(from).between(from, to), sum);
            assert_eq!(sliding.between(from, to), sum);
        }
    }
}
