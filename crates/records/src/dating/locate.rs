//! Which part of a record is its time.

use super::other_fields::{complete, in_zone_of_name};
use super::{any_field, older};
use crate::edition::Change;
use crate::formats::Context;
use crate::formats::zone_fields::{first_value, may_have_zone_field, signatures};
use crate::table::view::View;
use crate::time::epoch::{epoch, spreadsheet_serial, windows_ticks};
use crate::time::found::{Dating, FoundTime, Located, Standing};
use crate::time::in_id::past_id;
use crate::time::in_text::{
    in_text, is_beside_level, is_in_trace, is_labelled, is_value, leading, of_audit_entry, opens_message,
};
use crate::time::{DAY, TimeRules, Written, epoch_millis, prose, usual, whole};

/// Azure's envelope has the time of the export in `time`, which may be hours after the event's.
const OF_AZURE_SQL: &str = "originalEventTimestamp";
const OF_DEFENDER: &str = "properties.Timestamp";

/// Best first. Case does not matter. Sysmon's `UtcTime` comes before `EventTime`, which shippers write in
/// local time.
const USUAL_FIELDS: &[&str] = &[
    OF_AZURE_SQL,
    OF_DEFENDER,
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
    "occurred_at",
    "occurredAt",
    "logged_at",
    "eventDate",
    "created_at",
    "updatedAt",
    "createdAt",
    "detail.updatedAt",
    "start_time",
    "startTime",
    "start",
    "digestEndTime",
    "@t",
    "device_timestamp",
];

/// Those of the usual fields that came with [`Change::TimeInAnyField`].
const NEWER_FIELDS: [&str; 5] = ["device_timestamp", "occurred_at", "occurredAt", "logged_at", "eventDate"];

/// Those of the usual fields that often date what the event is about. They yield to one that names the event.
#[inline]
fn is_weak(name: &str) -> bool {
    matches!(
        name,
        "published"
            | "date"
            | "createdDateTime"
            | "created_at"
            | "updatedAt"
            | "createdAt"
            | "detail.updatedAt"
            | "start_time"
            | "startTime"
            | "start"
    )
}

fn own(written: Written) -> Located {
    Located::in_its_place(written)
}

const USUAL_SIGNATURES: [u16; USUAL_FIELDS.len()] = signatures(USUAL_FIELDS);

/// What `locate` and `place` give for most records, without their generality. None says nothing.
#[inline(always)]
pub(super) fn in_usual_place(view: View<'_>, context: &Context) -> Option<Dating> {
    let (rules, table) = (&context.time, view.table);
    let sure = |time, lacks_zone| Dating { time: FoundTime::Sure(time), lacks_zone, is_stated: true };
    if rules.settings.field.is_some() || rules.settings.format.is_some() || context.layout.is_cloudwatch() {
        return None;
    }
    if rules.habits.is_audit_log {
        return None;
    }
    if let Some(written) = table.time {
        return Some(sure(rules.place(written).if_sure()?, rules.lacks_zone(written)));
    }
    if table.json_nodes.is_none() && !matches!(table.format, "csv" | "zeek") {
        return None;
    }
    let (name, index) =
        usual_fields(view).find_map(|name| Some((name, view.find(name.as_bytes()).next()?)))?;
    if !(!is_weak(name) && index < table.own_nodes || table.edition.lacks(Change::FieldThatNamesTheEvent)) {
        return None;
    }
    let value = view.value(index).bytes;
    let mut lacks_zone = false;
    let time = match value.get(4)? {
        b'-' => usual::instant(value, || {
            lacks_zone = name != "UtcTime";
            let is_utc = || {
                rules.zone.is_none()
                    && view.table.nodes.all()[index].parent == 0
                    && !may_have_zone_field(view)
            };
            (name == "UtcTime" || is_utc()).then_some(0)
        }),
        _ if matches!(value.len(), 12 | 18) => None,
        // Fourteen digits are a date and a clock, which `epoch` refuses.
        _ => rules.place(epoch(value)?).if_sure(),
    };
    Some(sure(time?, lacks_zone))
}

#[inline(always)]
fn usual_fields(view: View<'_>) -> impl Iterator<Item = &'static str> {
    let named = USUAL_SIGNATURES.iter().zip(USUAL_FIELDS);
    let present = named.filter(move |(signature, _)| view.table.nodes.may_have(**signature));
    present
        .map(|(_, name)| *name)
        .filter(move |name| view.table.edition.has(Change::TimeInAnyField) || !is_newer(name))
        .filter(move |name| ![OF_AZURE_SQL, OF_DEFENDER].contains(name) || dates_exported_event(view, name))
}

#[cold]
fn dates_exported_event(view: View<'_>, name: &str) -> bool {
    let is_of_defender =
        || first_value(view, "category").is_some_and(|it| it.starts_with(b"AdvancedHunting-"));
    view.table.edition.has(Change::EventsInAzuresEnvelope) && (name == OF_AZURE_SQL || is_of_defender())
}

#[cold]
fn is_newer(name: &str) -> bool {
    NEWER_FIELDS.contains(&name)
}

pub(super) fn locate(view: View<'_>, raw: &[u8], context: &Context) -> Option<Located> {
    let (rules, edition) = (&context.time, context.edition);
    if let Some(found) = rules.settings.field.as_ref().and_then(|name| in_field(view, name, rules)) {
        return Some(own(found));
    }
    if rules.habits.is_audit_log {
        return of_audit_entry(raw, edition).map(own);
    }
    if context.layout.is_cloudwatch()
        && let Some(found) = first_value(view, "timestamp").and_then(epoch_millis)
    {
        return Some(own(found));
    }
    if let Some(found) = rules.by_layout(raw).or(view.table.time) {
        return Some(own(found));
    }
    if edition.lacks(Change::TimeInAnyField) {
        return older::locate(view, raw, rules, || in_usual_field(view, rules).map(|found| found.written))
            .map(own);
    }
    // A date alone yields to a time of day, whatever that is called.
    let in_fields = || match in_usual_field(view, rules) {
        Some(found) if found.written.has_clock() => Some(found),
        Some(Located { written: date, .. }) => {
            let is_better = |it: &Located| it.written.has_clock() && matches!(it.standing, Standing::Own);
            let found = any_field::find(view, rules).filter(is_better);
            found.or_else(|| Some(own(on_that_day(view, rules, date).unwrap_or(date))))
        }
        None => any_field::find(view, rules),
    };
    let in_message = || any_field::in_message(view, rules);
    match view.table.format {
        _ if view.table.json_nodes.is_some() => match in_fields() {
            Some(found @ Located { standing: Standing::EarlierMoment, .. }) => in_message().or(Some(found)),
            found => found.or_else(in_message),
        },
        "csv" | "zeek" => in_fields(),
        // In a line like `<time> job done start=<time>`, the first is the line's own.
        format => {
            let in_line = || {
                let (start, written) = in_text(raw, rules)?;
                Some(prose::weigh(raw, start, written, Standing::Own, rules))
            };
            let found = leading(raw, edition).map(own).or_else(|| match format {
                "text" => within_text(view, raw, rules),
                _ => in_fields().or_else(in_line),
            })?;
            Some(match past_id(raw, found, rules) {
                found @ Located { standing: Standing::InId, .. } => {
                    in_usual_field(view, rules).unwrap_or(found)
                }
                found => found,
            })
        }
    }
}

/// A time of day in a usual field that agrees with this date, in whatever zone.
fn on_that_day(view: View<'_>, rules: &TimeRules, date: Written) -> Option<Written> {
    let midnight = rules.place(date).value().filter(|_| rules.edition.has(Change::ClockOnTheSameDay))?;
    let day = midnight.minus(DAY / 2)..midnight.plus(DAY * 3 / 2);
    let mut times = usual_fields(view).filter_map(|name| in_field(view, name, rules));
    times.find(|it| it.has_clock() && rules.place(*it).value().is_some_and(|time| day.contains(&time)))
}

/// For a line of text that does not start with its time.
fn within_text(view: View<'_>, line: &[u8], rules: &TimeRules) -> Option<Located> {
    let standing = |is_labelled| {
        if is_labelled && rules.edition.has(Change::LabelledTimes) {
            Standing::Labelled
        } else {
            Standing::Own
        }
    };
    let bare = in_text(line, rules).map(|(index, written)| (&line[..index], written));
    let in_line = |(before, written): (&[u8], _)| {
        let start = before.len();
        let standing =
            standing(is_labelled(before) && !is_beside_level(line, start) && !opens_message(line, start));
        prose::weigh(line, start, written, standing, rules)
    };
    let may_have_own = !is_in_trace(line);
    if let Some((before, _)) = bare.filter(|_| rules.edition.has(Change::LabelledTimes)) {
        let is_before_fields = memchr::memchr2(b'=', b'{', before).is_none();
        let start = view.table.plain_line.map_or(0, |line| line.start as usize) + before.len();
        let is_earlier = |name: &&str| {
            let index = view.find(name.as_bytes()).next();
            index.is_some_and(|index| (view.table.nodes.all()[index].value.start as usize) < start)
        };
        let follows_time_field = || {
            usual_fields(view)
                .filter(is_earlier)
                .any(|it| !is_weak(it) && in_field(view, it, rules).is_some())
        };
        if is_before_fields || !is_value(before) && !follows_time_field() {
            return bare.map(in_line);
        }
    }
    let by_usual_name = may_have_own.then(|| in_usual_field(view, rules)).flatten();
    by_usual_name.map(|found| Located { standing: standing(true), ..found }).or(bare.map(in_line)).or_else(
        || {
            let found = may_have_own.then(|| any_field::find(view, rules))??;
            // A line of text has a better source of its time than another moment: the line above.
            matches!(found.standing, Standing::Own).then_some(Located { standing: standing(true), ..found })
        },
    )
}

#[inline]
fn in_usual_field(view: View<'_>, rules: &TimeRules) -> Option<Located> {
    let mut found = usual_fields(view).filter_map(|name| Some((name, in_field(view, name, rules)?)));
    let (name, first) = found.next()?;
    if view.table.edition.lacks(Change::FieldThatNamesTheEvent) {
        return Some(own(first));
    }
    // JSON within a line is what the line carries, and perhaps what a client sent.
    let is_own = |name: &str| view.find(name.as_bytes()).next() < Some(view.table.own_nodes);
    let is_strong = |&(name, time): &(&str, Written)| !is_weak(name) && time.has_clock();
    let better = match name {
        _ if !is_own(name) => found.find(|it| is_own(it.0) && it.1.has_clock()).map(|it| own(it.1)),
        _ if is_weak(name) => {
            let named = found.find(|it| is_own(it.0) && is_strong(it)).map(|it| own(it.1));
            named.or_else(|| any_field::named_for_the_event(view, rules, first))
        }
        _ => None,
    };
    better.or(Some(own(first)))
}

#[inline]
fn in_field(view: View<'_>, name: &str, rules: &TimeRules) -> Option<Written> {
    let index = view.find(name.as_bytes()).next()?;
    let value = view.value(index).bytes;
    let ticks = || windows_ticks(value).filter(|_| view.table.edition.has(Change::TimeInAnyField));
    let found = rules.by_layout(value).or_else(ticks).or_else(|| whole(value, view.table.edition));
    let found = found.or_else(|| {
        (view.table.format == "csv" && (name == "date" || value.contains(&b'.')))
            .then(|| spreadsheet_serial(value))?
    })?;
    let found = match found {
        Written::Civil(civil) if !civil.states_zone() && view.table.edition.has(Change::ZoneInFieldName) => {
            in_zone_of_name(view, index, found)
        }
        _ => found,
    };
    Some(if name == "UtcTime" { found.in_utc() } else { complete(view, index, found) })
}
