//! Completes a time with the clock or zone that other fields of its record give.

use super::civil::Civil;
use super::names::Name;
use super::verdict::judge;
use super::written::{scan_clock, with_zone};
use super::zones::{Zone, is_word, name_length};
use super::{Written, scan_date_and_clock, small_letters};
use crate::Kind;
use crate::edition::Edition;
use crate::nodes::signature_of;
use crate::view::View;

/// Where a record says which zone its local time is in.
const ZONE_FIELDS: [&str; 16] = [
    "tz",
    "timezone",
    "time_zone",
    "time zone",
    "zone",
    "dtz",
    "utc_offset",
    "gmt_offset",
    "utcOffset",
    "tz_offset",
    "timezone_offset",
    "gmtoff",
    "offset",
    "timezoneOffset",
    "tzname",
    "event.timezone",
];

const ZONE_SIGNATURES: [u16; ZONE_FIELDS.len()] = signatures(&ZONE_FIELDS);

pub(super) const fn signatures<const N: usize>(names: &[&str]) -> [u16; N] {
    let (mut signatures, mut index) = ([0; N], 0);
    while index < N {
        signatures[index] = signature_of(names[index].as_bytes());
        index += 1;
    }
    signatures
}

#[inline]
fn zone_fields(view: View<'_>) -> impl Iterator<Item = &[u8]> {
    let named = ZONE_SIGNATURES.iter().zip(&ZONE_FIELDS);
    let present = named.filter(move |(signature, _)| view.table.nodes.may_have(**signature));
    present.filter_map(move |(_, name)| {
        first_value(view, name).filter(|it| may_be_zone(view, name.as_bytes(), it))
    })
}

/// Quicker than finding that there is none.
#[inline(always)]
pub(super) fn may_have_zone_field(view: View<'_>) -> bool {
    ZONE_SIGNATURES.iter().any(|signature| view.table.nodes.may_have(*signature))
        && zone_fields(view).next().is_some()
}

/// A firewall's or a cloud's `zone` may be a number or a word such as `west`. An `offset` may be one into a file.
fn may_be_zone(view: View<'_>, name: &[u8], value: &[u8]) -> bool {
    if name.eq_ignore_ascii_case(b"offset") {
        return matches!(value, [b'+' | b'-', _, _, b':', _, _] | [b'+', _, _, _, _] | [b'-', b'0', _, _, _]);
    }
    // JavaScript's counts minutes the other way round.
    if name.eq_ignore_ascii_case(b"timezoneOffset") {
        return value.contains(&b':');
    }
    let is_plain_word = || {
        view.table.edition.since_third()
            && value.iter().any(u8::is_ascii_lowercase)
            && is_word(&value.to_ascii_uppercase())
    };
    !name.eq_ignore_ascii_case(b"zone") || !(value.first().is_some_and(u8::is_ascii_digit) || is_plain_word())
}

/// Adds the time of day and the zone to the time in this node, where they have fields of their own.
#[inline]
pub(super) fn complete(view: View<'_>, index: usize, found: Written) -> Written {
    let edition = view.table.edition;
    let found = if edition.since_third() { with_clock_beside(view, index, found) } else { found };
    let found = with_separate_clock(view, found);
    let Written::Civil(mut civil) = found else { return found };
    if view.table.edition.is_first() {
        return found;
    }
    let nodes = view.table.nodes.all();
    let parent = nodes[index].parent;
    let beside = |names: &'static [&str]| {
        let inside = if parent == 0 { &[] } else { view.descendants(parent as usize - 1) };
        let siblings = inside.iter().filter(move |node| node.parent == parent && node.kind != Kind::Object);
        siblings
            .filter(move |node| names.iter().any(|name| view.key(node).eq_ignore_ascii_case(name.as_bytes())))
            .map(move |node| (view.key(node), node.value.of(view.text)))
            .filter_map(|(name, value)| may_be_zone(view, name, value).then_some(value))
    };
    if !civil.has_clock
        && let Some(Written::Civil(joined)) =
            beside(&["time"]).find_map(|clock| scan_date_and_clock(civil, clock, edition))
    {
        civil = joined;
    }
    if !civil.states_zone() {
        civil = in_first_known(civil, beside(&ZONE_FIELDS).chain(zone_fields(view)), edition);
    }
    Written::Civil(civil)
}

/// Joins a date with the sibling that is only a time of day: the one that is named like it, or else the next.
fn with_clock_beside(view: View<'_>, index: usize, found: Written) -> Written {
    let Written::Civil(date @ Civil { has_clock: false, .. }) = found else { return found };
    let nodes = view.table.nodes.all();
    let name_at = |at: usize| Name::new([view.key(&nodes[at])].into_iter());
    let is_clock = |at: &usize| {
        let value = view.value(*at).bytes.trim_ascii();
        nodes[*at].parent == nodes[index].parent
            && scan_clock(value).is_some_and(|(_, length)| length == value.len())
    };
    let (of_date, mut clocks) = (name_at(index), (0..nodes.len()).filter(is_clock));
    let is_next = |at: &usize| *at == index + 1 && !name_at(*at).says_duration();
    let Some(at) =
        clocks.clone().find(|&at| name_at(at).is_twin_of(&of_date)).or_else(|| clocks.find(is_next))
    else {
        return found;
    };
    let joined = scan_date_and_clock(date, view.value(at).bytes, view.table.edition);
    joined.map_or(found, |joined| in_zone_of_name(view, at, joined))
}

/// An export may have the zone in a column's name: `Login Time (UTC+3)`, `time_utc`.
pub(super) fn in_zone_of_name(view: View<'_>, index: usize, found: Written) -> Written {
    let node = &view.table.nodes.all()[index];
    let note = view.key(node).strip_suffix(b")").and_then(|name| name.rsplit(|&byte| byte == b'(').next());
    let found = match (found, note) {
        (Written::Civil(civil), Some(note @ [b'A'..=b'Z' | b'+' | b'-', ..])) if !civil.states_zone() => {
            with_zone(civil, note, view.table.edition).map_or(found, Written::Civil)
        }
        _ => found,
    };
    if judge(view, node).says_utc { found.in_utc() } else { found }
}

fn in_first_known<'a>(mut civil: Civil, stated: impl Iterator<Item = &'a [u8]>, edition: Edition) -> Civil {
    for zone in stated {
        if let Some(placed) = with_zone(civil, zone, edition) {
            return placed;
        }
        let in_small_letters =
            || edition.since_third() && small_letters::in_zone(civil, zone, true).is_some();
        if name_length(zone) == Some(zone.len()) || in_small_letters() {
            civil.zone = Zone::Unknown;
        }
    }
    civil
}

/// For a format that finds the time itself, and may have the zone in a field.
pub(crate) fn in_stated_zone(view: View<'_>, found: Written) -> Written {
    match found {
        Written::Civil(civil) if !civil.states_zone() && !view.table.edition.is_first() => {
            Written::Civil(in_first_known(civil, zone_fields(view), view.table.edition))
        }
        _ => found,
    }
}

#[inline]
pub(super) fn with_separate_clock(view: View<'_>, found: Written) -> Written {
    match found {
        Written::Civil(date) if !date.has_clock => first_value(view, "time")
            .and_then(|clock| scan_date_and_clock(date, clock, view.table.edition))
            .unwrap_or(found),
        _ => found,
    }
}

#[inline(always)]
pub(super) fn first_value<'a>(view: View<'a>, name: &str) -> Option<&'a [u8]> {
    view.find(name.as_bytes()).first_value().map(|value| value.bytes)
}
