//! What a file's name and its first records say about how to read its times and lines.

use spoor_model::{DateOrder, Timestamp};

use crate::Parser;
use crate::formats::Context;
use crate::formats::{learn_line_habits, starts_json};
use crate::text::Span;
use crate::time::civil::value;
use crate::time::habits::{Habits, ZoneHabit};
use crate::time::zones::Zone;
use crate::time::{Civil, DAY, Written, usual};

/// How many of the first records are looked at.
const SAMPLE: usize = 12;

/// `spans` are the records in the head of the file, which is the same whatever the size of a block.
pub(crate) fn learn_habits(context: &mut Context, key: &str, bytes: &[u8], spans: &[Span]) {
    learn_line_habits(context, bytes, spans);
    let long_before = context.time.file_time.minus(300 * DAY);
    let named_date = date_in(key.as_bytes()).filter(|&date| date < long_before);
    let (zones, year_written_last) =
        (zone_habit(context, bytes, spans), year_written_last(context, bytes, spans));
    context.time.habits = Habits { zones, named_date, year_written_last, ..context.time.habits };
    if spans.first().is_some_and(|first| is_azure_resource_log(context, first.of(bytes))) {
        context.time.settings.date_order.get_or_insert(DateOrder::MonthFirst);
    }
    learn_date_order(context, bytes, spans);
    // The first block may yet settle it.
    context.time.ambiguous = Default::default();
}

/// By the keys that Azure's schema requires of every such record. Some of its services write their times as the US does.
fn is_azure_resource_log(context: &Context, record: &[u8]) -> bool {
    let mut parser = Parser::default();
    let mut record = parser.begin(context, 0, record, None);
    record.leave_undecoded();
    let has = |key: &&str| !record.view().find(key.as_bytes()).is_empty();
    starts_json(record.raw()) && ["time", "resourceId", "operationName"].iter().all(has)
}

fn written_time(parser: &mut Parser, context: &Context, record: &[u8]) -> Option<Written> {
    let mut record = parser.begin(context, 0, record, None);
    record.leave_undecoded();
    record.written_time()
}

fn year_written_last(context: &Context, bytes: &[u8], spans: &[Span]) -> Option<i16> {
    let mut parser = Parser::default();
    match spans.iter().take(SAMPLE).find_map(|span| written_time(&mut parser, context, span.of(bytes)))? {
        // `25/05/25` says nothing.
        Written::Civil(last) if last.may_be_year_first && last.year != Some(2000 + i16::from(last.month)) => {
            last.year.filter(|_| context.time.with_short_year(last).0.year == last.year)
        }
        _ => None,
    }
}

fn zone_habit(context: &Context, bytes: &[u8], spans: &[Span]) -> ZoneHabit {
    let (mut parser, mut stated, mut unstated, mut possible) = (Parser::default(), 0, 0, Vec::new());
    let lines = spans.iter().take(SAMPLE).map(|span| span.of(bytes));
    for line in lines.filter(|line| !starts_json(line)) {
        match written_time(&mut parser, context, line) {
            Some(Written::Civil(civil)) if civil.states_zone() || civil.zone == Zone::Unknown => stated += 1,
            Some(Written::Civil(Civil { zone: Zone::Possible(minutes), .. })) => possible.push(minutes),
            Some(Written::Civil(_)) => unstated += 1,
            _ => {}
        }
    }
    let repeats = possible.len() > 1 && possible.iter().all(|minutes| *minutes == possible[0]);
    match unstated {
        0 if stated > 0 || repeats => ZoneHabit::Stated,
        1.. if unstated >= stated => ZoneHabit::Unstated,
        _ => ZoneHabit::Unclear,
    }
}

/// The last one, as in `auth.log-20240601`, `2024/06/01/` or `year=2024/month=06/`.
fn date_in(key: &[u8]) -> Option<Timestamp> {
    let words = key.split(|byte| !byte.is_ascii_alphanumeric() || *byte == b'T');
    let words = Vec::from_iter(words.filter(|word| !matches!(*word, b"month" | b"day")));
    let number = |at: usize, lengths: &[usize]| {
        words.get(at).copied().filter(|it| lengths.contains(&it.len()) && it.iter().all(u8::is_ascii_digit))
    };
    (0..words.len()).rev().find_map(|at| {
        let (year, rest) = number(at, &[4, 8, 10, 12, 14]).filter(|it| it.starts_with(b"20"))?.split_at(4);
        let (month, day) = match rest {
            [] => (number(at + 1, &[2])?, number(at + 2, &[2]).unwrap_or(b"01")),
            _ => (&rest[..2], &rest[2..4]),
        };
        let civil = Civil { month: value(month) as u8, day: value(day) as u8, ..Civil::default() };
        usual::at_offset(civil, value(year) as i16, 0)
    })
}

/// Settles the order of day and month from the block's own dates, if they need it and one of them shows it.
pub(crate) fn learn_date_order(context: &mut Context, bytes: &[u8], spans: &[Span]) {
    /// Records that may go by with a time of another kind before the block is taken to have no such dates.
    const PATIENCE: usize = 2;
    /// Likewise for records with no time at all.
    const UNTIMED_PATIENCE: usize = 20;
    if context.time.settings.date_order.is_some() {
        return;
    }
    let mut parser = Parser::default();
    let mut ambiguous = None;
    let (mut needs_order, mut other_times, mut order) = (false, 0, None);
    for (index, span) in spans.iter().enumerate() {
        let found = written_time(&mut parser, context, span.of(bytes)).map(|written| match written {
            Written::Civil(civil) if civil.may_be_year_first => context.time.with_short_year(civil),
            Written::Civil(civil) => (civil, true),
            Written::Instant(_) => (Civil::default(), true),
        });
        match found {
            Some((_, false)) => needs_order = true,
            Some((civil, true)) if civil.may_be_day_first && !civil.has_dots => {
                (needs_order, order) = (true, civil.evident_order());
                ambiguous = ambiguous.or((civil.month != civil.day).then_some(civil));
            }
            Some(_) => other_times += 1,
            None => {}
        }
        if order.is_some() || !needs_order && (other_times >= PATIENCE || index >= UNTIMED_PATIENCE) {
            break;
        }
    }
    context.time.settings.date_order = order;
    if let (None, Some(civil)) = (order, ambiguous) {
        context.time.ambiguous.get_or_init(|| civil);
    }
}
