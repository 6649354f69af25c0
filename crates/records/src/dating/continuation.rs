//! Lines with no time of their own, such as those of a stack trace, take that of the line that they continue.
//!
//! A section is read alone, so one that starts with such a line has the time stored with it.

use std::time::Duration;

use spoor_model::Timestamp;

use crate::edition::Change;
use crate::formats::Context;
use crate::formats::{Layout, starts_json};
use crate::text::Span;
use crate::time::found::Guess;
use crate::time::{Civil, DAY, FoundTime, InForce, TimeRules};
use crate::{Parser, Record};

/// What a record says of its time.
#[derive(Clone, Copy)]
pub(super) enum Stated {
    Own(FoundTime),
    /// As in `Last-Modified: ...`, which may be a later line of an entry.
    Labelled {
        time: FoundTime,
        /// The label is one that an entry could start with, if the line above is only a title.
        may_be_entry: bool,
        /// It is a guess, unless it follows the time of an entry.
        is_in_prose: bool,
    },
    Clock(Civil),
    Nothing,
}

impl Stated {
    pub fn is_time(self) -> bool {
        !matches!(self, Self::Nothing | Self::Own(FoundTime::None))
    }

    fn after(self, above: InForce, rules: &TimeRules) -> InForce {
        /// Logs run forward, but for the jostling of their writers.
        const DISORDER: Duration = Duration::from_mins(5);
        let time = match (self, above.time.value()) {
            (Self::Own(time), _) => return InForce { time, is_from_entry: time.value().is_some() },
            (Self::Labelled { time, may_be_entry, .. }, Some(last)) if above.is_from_entry => {
                let follows = |time| (last.minus(DISORDER)..=rules.latest().max(last)).contains(&time);
                match time.value() {
                    Some(own) if follows(own) => time,
                    // The two lines may be in different zones.
                    Some(own) if (last.minus(DAY)..last).contains(&own) => {
                        above.time.guessed(Guess::MentionOrOwn)
                    }
                    Some(own) if may_be_entry && own < last => above.time.guessed(Guess::EntryOrMention),
                    _ => above.time,
                }
            }
            (Self::Labelled { time, is_in_prose: true, .. }, _) => time.guessed(Guess::InProse),
            (Self::Labelled { time, .. }, _) => time,
            (Self::Clock(clock), Some(last)) => {
                let guess =
                    if above.time.may_be_mention() { Guess::DateFromProse } else { Guess::DateFromAbove };
                FoundTime::from(rules.at_clock_after(last, clock)).guessed(guess)
            }
            (Self::Clock(_) | Self::Nothing, _) => above.time,
        };
        InForce { time, ..above }
    }
}

/// A row of a table or a JSON document is an event of its own.
#[inline]
pub(super) fn may_continue(context: &Context, record: &[u8]) -> bool {
    context.edition.has(Change::InheritedTimes)
        && match context.layout {
            Layout::Lines { .. } | Layout::Rows(_) => true,
            Layout::Json | Layout::Batch(_) => !starts_json(record),
            _ => false,
        }
}

pub(super) fn stored_for_asides(context: &Context) -> Option<Timestamp> {
    context.inherited.first()?.1.time.value()
}

pub(super) fn inherit(record: &Record<'_>, stated: Stated) -> FoundTime {
    let is_known = record.context.is_undated && matches!(stated, Stated::Nothing);
    let Some(block) = record.block.filter(|_| !is_known) else {
        return stated.after(InForce::default(), &record.context.time).time;
    };
    let index = record.number().wrapping_sub(block.first_record) as usize;
    let lines =
        Lines { context: block.context, bytes: block.bytes, spans: block.spans, first: block.first_record };
    lines.in_force(index, stated, &mut block.heirs.0.borrow_mut()).time
}

struct Lines<'a> {
    context: &'a Context,
    bytes: &'a [u8],
    spans: &'a [Span],
    first: u64,
}

impl Lines<'_> {
    fn stated(&self, parser: &mut Parser, index: usize) -> Stated {
        let envelope =
            self.context.envelopes.of(index).filter(|_| self.context.edition.has(Change::TimesOfBatches));
        let mut record = parser.begin(self.context, 0, self.spans[index].of(self.bytes), envelope);
        record.leave_undecoded();
        record.stated_time()
    }

    /// Walks back from the line at `index`, which has `stated` this, to one that settles the time.
    fn in_force(&self, index: usize, stated: Stated, known: &mut Vec<Option<InForce>>) -> InForce {
        known.resize(self.spans.len(), None);
        let (mut walked, mut parser, mut at) = (vec![stated], None, index);
        let mut in_force = loop {
            let number = self.first.wrapping_add(at as u64);
            if let Some((_, stored)) = self.context.inherited.iter().find(|(start, _)| *start == number) {
                break *stored;
            } else if at == 0 || matches!(walked.last(), Some(Stated::Own(_))) {
                break InForce::default();
            } else if let Some(above) = known[at - 1] {
                break above;
            }
            at -= 1;
            walked.push(self.stated(parser.get_or_insert_default(), at));
        };
        for (known, stated) in known[at..].iter_mut().zip(walked.into_iter().rev()) {
            in_force = stated.after(in_force, &self.context.time);
            *known = Some(in_force);
        }
        in_force
    }
}

/// Carries the time from section to section while a file is indexed.
#[derive(Default)]
pub(crate) struct Carry {
    /// Of the last record of the block before.
    last: InForce,
}

impl Carry {
    /// Fills in `context.inherited` for a block whose sections start at these records.
    pub fn pass_through(
        &mut self,
        context: &mut Context,
        (bytes, spans, first): (&[u8], &[Span], u64),
        section_starts: impl Iterator<Item = usize>,
        is_last_block: bool,
    ) {
        context.inherited.clear();
        let (mut parser, mut known) = (Parser::default(), Vec::new());
        for index in section_starts.chain((!is_last_block).then_some(spans.len())) {
            let lines = Lines { context, bytes, spans, first };
            let is_independent = spans.get(index).is_some_and(|span| {
                !may_continue(context, span.of(bytes))
                    || matches!(lines.stated(&mut parser, index), Stated::Own(_))
            });
            if is_independent || first == 1 && index == 0 {
                continue;
            }
            if let Some(above) = index.checked_sub(1) {
                self.last = lines.in_force(above, lines.stated(&mut parser, above), &mut known);
            }
            if index < spans.len() {
                context.inherited.push((first + index as u64, self.last));
            }
        }
    }
}
