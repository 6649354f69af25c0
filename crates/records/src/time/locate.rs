//! Which part of a record is its time.

use spoor_model::Timestamp;

use super::epoch::{epoch, spreadsheet_serial};
use super::{TimeRules, Written, epoch_millis, scan, scan_date_and_clock, usual, whole};
use crate::block::Context;
use crate::nodes::signature_of;
use crate::view::View;

/// Best first. Case does not matter. Sysmon's `UtcTime` comes before `EventTime`, which shippers write in
/// local time.
const USUAL_FIELDS: &[&str] = &[
    "@timestamp",
    "ts",
    "timestamp",
    "UtcTime",
    "eventTime",
    "time",
    "published",
    "_time",
    "event_time",
    "event_timestamp",
    "eventTimestamp",
    "datetime",
    "date_time",
    "date",
    "TimeCreated",
    "TimeGenerated",
    "time_generated",
    "Event.System.TimeCreated.#attributes.SystemTime",
    "Event.System.TimeCreated.@SystemTime",
    "Event.System.TimeCreated.SystemTime",
    "Event.System.TimeCreated_attributes.SystemTime",
    "System.TimeCreated.SystemTime",
    "time_iso8601",
    "time_local",
    "timeUnixNano",
    "unixTime",
    "__REALTIME_TIMESTAMP",
    "requestReceivedTimestamp",
    "EdgeStartTimestamp",
    "query_timestamp",
    "activityDateTime",
    "createdDateTime",
    "CreationTime",
    "id.time",
    "at_sign_timestamp",
    "created_at",
    "updatedAt",
    "createdAt",
    "detail.updatedAt",
    "start_time",
    "startTime",
    "start",
    "digestEndTime",
    "@t",
];

const USUAL_SIGNATURES: [u16; USUAL_FIELDS.len()] = {
    let (mut signatures, mut index) = ([0; _], 0);
    while index < USUAL_FIELDS.len() {
        signatures[index] = signature_of(USUAL_FIELDS[index].as_bytes());
        index += 1;
    }
    signatures
};

/// How far into a line of text its time may start.
const TEXT_REACH: usize = 100;

/// What `locate` and `resolve` give for most records, without their generality. None says nothing.
#[inline(always)]
pub(crate) fn in_usual_place(view: View<'_>, context: &Context) -> Option<Timestamp> {
    let (rules, table) = (&context.time, view.table);
    (rules.settings.field.is_none() && rules.settings.format.is_none() && !context.layout.is_cloudwatch())
        .then_some(())?;
    if let Some(written) = table.time {
        return rules.resolve(written);
    }
    (table.json_nodes.is_some() || matches!(table.format, "csv" | "zeek")).then_some(())?;
    let (name, value) = usual_fields(view).find_map(|name| Some((name, first_value(view, name)?)))?;
    match value.get(4)? {
        b'-' => usual::instant(value, (rules.zone.is_none() || name == "UtcTime").then_some(0)),
        // Fourteen digits are a date and a clock, which `epoch` refuses.
        _ => rules.resolve(epoch(value)?),
    }
}

#[inline(always)]
fn usual_fields(view: View<'_>) -> impl Iterator<Item = &'static str> {
    let named = USUAL_SIGNATURES.iter().zip(USUAL_FIELDS);
    named.filter(move |(signature, _)| view.table.nodes.may_have(**signature)).map(|(_, name)| *name)
}

pub(crate) fn locate(view: View<'_>, raw: &[u8], context: &Context) -> Option<Written> {
    let rules = &context.time;
    if let Some(found) = rules.settings.field.as_ref().and_then(|name| in_field(view, name, rules)) {
        return Some(found);
    }
    if context.layout.is_cloudwatch()
        && let Some(found) = first_value(view, "timestamp").and_then(epoch_millis)
    {
        return Some(found);
    }
    if let Some(found) = rules.by_layout(raw).or(view.table.time) {
        return Some(found);
    }
    if view.table.json_nodes.is_some() || view.table.format == "zeek" {
        in_usual_field(view, rules)
    } else if view.table.format == "csv" {
        in_usual_field(view, rules).or_else(|| in_any_column(view, rules))
    } else {
        // In a line like `<time> job done start=<time>`, the first is the line's own.
        let leading = raw.strip_prefix(b"[").unwrap_or(raw);
        with_clock(leading).or_else(|| in_usual_field(view, rules)).or_else(|| in_text(raw, rules))
    }
}

#[inline(always)]
fn first_value<'a>(view: View<'a>, name: &str) -> Option<&'a [u8]> {
    view.find(name.as_bytes()).first_value().map(|value| value.bytes)
}

fn with_clock(text: &[u8]) -> Option<Written> {
    scan(text).filter(|(civil, _)| civil.has_clock).map(|(civil, _)| Written::Civil(civil))
}

#[inline]
fn in_usual_field(view: View<'_>, rules: &TimeRules) -> Option<Written> {
    usual_fields(view).find_map(|name| in_field(view, name, rules))
}

#[inline]
fn in_field(view: View<'_>, name: &str, rules: &TimeRules) -> Option<Written> {
    let value = first_value(view, name)?;
    let found = rules.by_layout(value).or_else(|| whole(value));
    let found = found.or_else(|| {
        (view.table.format == "csv" && (name == "date" || value.contains(&b'.')))
            .then(|| spreadsheet_serial(value))?
    })?;
    Some(if name == "UtcTime" { found.in_utc() } else { with_separate_clock(view, found) })
}

#[inline]
fn with_separate_clock(view: View<'_>, found: Written) -> Written {
    match found {
        Written::Civil(date) if !date.has_clock => {
            first_value(view, "time").and_then(|clock| scan_date_and_clock(date, clock)).unwrap_or(found)
        }
        _ => found,
    }
}

/// People name their columns freely, and in any language.
fn in_any_column(view: View<'_>, rules: &TimeRules) -> Option<Written> {
    let mut date_alone = None;
    for (index, node) in view.table.nodes.all().iter().enumerate() {
        let value = view.value(index).bytes;
        let is_named_so = || {
            let is_word =
                |word: &[u8]| word.eq_ignore_ascii_case(b"time") || word.eq_ignore_ascii_case(b"date");
            // Not `uptime` or `time-taken`, whose numbers are durations.
            let name = view.key(node);
            let last_word = name.rsplit(|byte| !byte.is_ascii_alphabetic()).next().unwrap_or(name);
            is_word(last_word)
                || name.ends_with(b"Time")
                || name.ends_with(b"Date")
                || name.ends_with(b"stamp")
        };
        match rules.by_layout(value).or_else(|| whole(value)) {
            Some(found @ Written::Civil(civil)) if civil.has_clock || rules.settings.format.is_some() => {
                return Some(found);
            }
            Some(found @ Written::Civil(_)) => date_alone = date_alone.or(Some(found)),
            Some(found) if is_named_so() => return Some(found),
            None if date_alone.is_none() => {
                // A number with few decimals is more likely a duration.
                date_alone = spreadsheet_serial(value).filter(|_| value.len() > 9 && is_named_so());
            }
            _ => {}
        }
    }
    date_alone.map(|date| with_separate_clock(view, date))
}

fn in_text(line: &[u8], rules: &TimeRules) -> Option<Written> {
    let starts_word = |&index: &usize| {
        line[index].is_ascii_alphanumeric() && (index == 0 || !line[index - 1].is_ascii_alphanumeric())
    };
    let mut starts = (0..line.len().min(TEXT_REACH)).filter(starts_word);
    let leading_number =
        || epoch(line.split(u8::is_ascii_whitespace).next().filter(|word| word.contains(&b'.'))?);
    leading_number().or_else(|| {
        starts.find_map(|index| rules.by_layout(&line[index..]).or_else(|| with_clock(&line[index..])))
    })
}
