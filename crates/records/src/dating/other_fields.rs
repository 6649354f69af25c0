//! Completes a time with the clock or zone that other fields of its record give.

use super::verdict::judge;
use crate::Kind;
use crate::edition::Change;
use crate::formats::zone_fields::{ZONE_FIELDS, first_value, in_first_known, may_be_zone, zone_fields};
use crate::table::view::View;
use crate::time::names::Name;
use crate::time::written::{scan_clock, with_zone};
use crate::time::{Civil, Written, scan_date_and_clock};

/// Adds the time of day and the zone to the time in this node, where they have fields of their own.
#[inline]
pub(super) fn complete(view: View<'_>, index: usize, found: Written) -> Written {
    let edition = view.table.edition;
    let found =
        if edition.has(Change::ClockBesideDate) { with_clock_beside(view, index, found) } else { found };
    let found = with_separate_clock(view, found);
    let Written::Civil(mut civil) = found else { return found };
    if view.table.edition.lacks(Change::ZoneFields) {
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

#[inline]
pub(super) fn with_separate_clock(view: View<'_>, found: Written) -> Written {
    match found {
        Written::Civil(date) if !date.has_clock => first_value(view, "time")
            .and_then(|clock| scan_date_and_clock(date, clock, view.table.edition))
            .unwrap_or(found),
        _ => found,
    }
}
