//! A sum's payments under its alerts, packed. They start no window, but a late refund must not count without them.

use bigdecimal::BigDecimal;
use serde::{Deserialize, Serialize};
use spoor_model::{SourceId, Timestamp};
use spoor_query::text::Number;

use super::event::{Event, Progress};
use crate::counting::decimal;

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
    arrived: Timestamp,
    /// The earliest that holds one of its lines.
    pub batch: Option<u64>,
    /// As text, since it may have any number of digits.
    total: Box<str>,
    /// Each step to the next instant, and what was paid then (postcard).
    steps: Box<[u8]>,
}

impl Chunk {
    fn of(events: &[Event]) -> Self {
        let (first, mut steps) = (events[0].time, Vec::new());
        let mut last = first;
        for event in events {
            steps.push((event.time.0.abs_diff(last.0), event.amount()));
            last = event.time;
        }
        steps.dedup_by(|(step, amount), (_, sum)| {
            *step == 0 && exact_sum(*amount, *sum).inspect(|both| *sum = *both).is_some()
        });
        Self {
            source: events[0].source,
            first,
            last,
            arrived: events.iter().map(|it| it.arrived).fold(Timestamp::MIN, Timestamp::max),
            batch: events.iter().filter_map(|it| it.line.in_batch()).min(),
            total: steps.iter().map(|it| decimal(it.1)).sum::<BigDecimal>().to_string().into(),
            steps: postcard::to_stdvec(&steps).expect("plain data always encodes").into(),
        }
    }

    fn sum(&self, from: Timestamp, to: Timestamp) -> BigDecimal {
        if from <= self.first && self.last <= to {
            return self.total.parse().unwrap_or_default();
        }
        let steps: Vec<(u64, Number)> = postcard::from_bytes(&self.steps).unwrap_or_default();
        let payments = steps.into_iter().scan(self.first, |time, (step, amount)| {
            time.0 = time.0.saturating_add_unsigned(step);
            Some((*time, amount))
        });
        payments.filter(|(time, _)| (from..=to).contains(time)).map(|(_, amount)| decimal(amount)).sum()
    }

    /// It is forgotten when such a match would be: a historical one, which pushes out no live count.
    pub fn as_a_match(&self) -> Event {
        Event { progress: Progress::Judged, ..Event::new(self.last, self.arrived) }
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

    /// Both ends are included.
    pub fn sum(&self, from: Timestamp, to: Timestamp) -> BigDecimal {
        self.0.iter().filter(|it| it.first <= to && from <= it.last).map(|it| it.sum(from, to)).sum()
    }

    pub fn chunks(&self) -> &[Chunk] {
        &self.0
    }

    pub fn retain(&mut self, keep: impl FnMut(&Chunk) -> bool) {
        self.0.retain(keep);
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
    for (from, length) in (-520..520).step_by(37).flat_map(|from| [0, 60, 2_000].map(|it| (from, it))) {
        let (from, to) = (Timestamp(from), Timestamp(from + length));
        let within = plain.iter().filter(|it| (from..=to).contains(&it.time));
        assert_eq!(packed.sum(from, to), within.map(Event::number).sum::<BigDecimal>());
    }
}
