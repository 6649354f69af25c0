//! The time of a record that has none under a usual name: the likeliest of all its values that are times.

use super::other_fields::{complete, in_zone_of_name};
use super::verdict::{judge, keys};
use crate::Kind;
use crate::edition::Change;
use crate::table::nodes::Node;
use crate::table::view::View;
use crate::time::epoch::{is_recent, spreadsheet_serial, windows_ticks};
use crate::time::found::{Located, Standing};
use crate::time::in_id::past_id;
use crate::time::in_text::in_text;
use crate::time::{DAY, TimeRules, Written, prose, whole};

/// A shipper puts the line that it carries in one of these.
const MESSAGES: [&str; 7] = ["message", "log", "msg", "_raw", "line", "textPayload", "event.original"];
/// No spelling of a time is longer.
const VALUE_BYTES_MAX: usize = 80;
/// Each search for a date's clock passes over the record, so that their number must not grow with it.
const CLOCKS_SOUGHT_MAX: usize = 16;

/// Whether a time has a clock, whether it may be the event's, its name's rank, and how near the top it is.
type Merit = (bool, bool, i32, isize);

/// Among equals the outermost wins, and then the first.
pub(super) fn find(view: View<'_>, rules: &TimeRules) -> Option<Located> {
    let (found, node) = best(view, rules, false)?;
    let is_own =
        view.table.edition.has(Change::LastOfSeveralTimes) && matches!(found.standing, Standing::Own);
    let last = is_own.then(|| last_of_several(view, rules, node)).flatten();
    Some(last.map_or(found, |written| Located::elsewhere(written, Standing::OneOfSeveral)))
}

/// If the node's path has times that differ, the latest, so that retention removes none of those events early.
fn last_of_several(view: View<'_>, rules: &TimeRules, first: &Node) -> Option<Written> {
    let nodes = view.table.nodes.all().iter().enumerate();
    let alike = nodes.filter(|(_, node)| node.kind == first.kind && keys(view, node).eq(keys(view, first)));
    let times = alike.filter_map(|(index, node)| {
        let value = node.value.of(view.text);
        let written = rules.by_layout(value).or_else(|| whole(value, view.table.edition))?;
        let is_alike = is_number(value) == is_number(first.value.of(view.text));
        Some((
            rules.place(written).value().filter(|time| is_alike && *time <= rules.latest())?,
            index,
            written,
        ))
    });
    let earliest = times.clone().map(|(time, ..)| time).min()?;
    let (latest, index, written) = times.max_by_key(|(time, ..)| *time)?;
    (earliest < latest).then(|| complete(view, index, in_zone_of_name(view, index, written)))
}

fn is_number(value: &[u8]) -> bool {
    value.iter().all(|byte| byte.is_ascii_digit() || *byte == b'.')
}

/// A time at the top of the record whose name says that it is the event's.
///
/// A deed long before `usual`, such as a grant of access, is the subject's history.
pub(super) fn named_for_the_event(view: View<'_>, rules: &TimeRules, usual: Written) -> Option<Located> {
    let (found @ Located { written, .. }, node) = best(view, rules, true)?;
    let is_history = judge(view, node).names_only_a_deed
        && rules.place(written).value() < rules.place(usual).value().map(|time| time.minus(DAY));
    (written.has_clock() && !is_history).then_some(Located { standing: Standing::Own, ..found })
}

/// What lies deeper may be about some other event.
fn is_near_top(view: View<'_>, node: &Node) -> bool {
    let is_about_record = |key: &[u8]| {
        ["event", "meta", "metadata", "header"].iter().any(|it| it.as_bytes().eq_ignore_ascii_case(key))
    };
    keys(view, node).skip(1).all(is_about_record)
}

fn best<'a>(view: View<'a>, rules: &TimeRules, must_name_event: bool) -> Option<(Located, &'a Node)> {
    let (edition, mut clocks_sought) = (view.table.edition, 0);
    let is_table = view.table.format == "csv";
    let is_laid_out = rules.settings.format.is_some();
    let mut best: Option<(Merit, usize, Written)> = None;
    for (index, node) in view.table.nodes.all().iter().enumerate() {
        let value = if node.kind == Kind::Object { continue } else { node.value.of(view.text) };
        if !is_laid_out && !may_be_time(value)
            || edition.has(Change::TimesOfWrappedLines)
                && view.table.lines.iter().any(|line| line.nodes.contains(&index))
            || must_name_event && (!is_near_top(view, node) || index >= view.table.own_nodes)
        {
            continue;
        }
        // Among digits, one dot or none makes a number, two a date, and three an address.
        let dots = value.iter().try_fold(0, |dots, byte| match byte {
            b'.' => Some(dots + 1),
            _ => byte.is_ascii_digit().then_some(dots),
        });
        let dots = dots.filter(|_| !is_laid_out);
        if dots > Some(2) {
            continue;
        }
        let name = judge(view, node);
        if name.is_not_the_event
            || matches!(dots, Some(0 | 1)) && !name.says_time
            || must_name_event && !name.names_the_event
        {
            continue;
        }
        let found = rules.by_layout(value).or_else(|| windows_ticks(value));
        let found = found.or_else(|| whole(value, edition));
        // A number with few decimals is more likely a duration.
        let serial = || spreadsheet_serial(value).filter(|_| is_table && value.len() > 9 && name.says_time);
        let Some(found) = found.or_else(serial) else { continue };
        let is_credible = match found {
            Written::Instant(time) => is_recent(time) && (name.says_time || value.starts_with(b"/")),
            // People name their columns freely, and in any language.
            Written::Civil(civil) => civil.has_clock || name.says_only_date || is_table,
        };
        let may_have_twin = edition.has(Change::ClockBesideDate) && name.says_time && !found.has_clock();
        if !(is_credible || is_laid_out || may_have_twin) {
            continue;
        }
        let is_own = !(name.is_earlier_moment && edition.has(Change::FieldThatNamesTheEvent));
        let merit = |has_clock| (has_clock, is_own, name.rank, -(keys(view, node).count() as isize));
        if best.is_some_and(|(most, ..)| merit(true) <= most) {
            continue;
        }
        let found = in_zone_of_name(view, index, found);
        clocks_sought += usize::from(!found.has_clock() && edition.has(Change::ClockBesideDate));
        let has_clock = found.has_clock()
            || clocks_sought <= CLOCKS_SOUGHT_MAX && complete(view, index, found).has_clock();
        if (has_clock || is_credible || is_laid_out) && best.is_none_or(|(most, ..)| merit(has_clock) > most)
        {
            best = Some((merit(has_clock), index, found));
        }
    }
    best.map(|((_, is_own, ..), index, found)| {
        let standing = if is_own { Standing::Own } else { Standing::EarlierMoment };
        let node = &view.table.nodes.all()[index];
        let starts_line = is_table && index == 0 || MESSAGES.iter().any(|it| it.as_bytes() == view.key(node));
        let is_in_its_place = starts_line || rules.by_layout(node.value.of(view.text)).is_some();
        (
            Located {
                written: complete(view, index, found),
                standing,
                is_in_its_place,
                follows_words: false,
            },
            node,
        )
    })
}

/// Turns most values away at a glance.
#[inline]
fn may_be_time(value: &[u8]) -> bool {
    (6..=VALUE_BYTES_MAX).contains(&value.len())
        && match value[0] {
            b'0'..=b'9' | b' ' | 0xc2 => true,
            b'/' => value[1] == b'D',
            _ => {
                matches!(value[0] | 0x20, b'a' | b'd' | b'f' | b'j' | b'm' | b'n' | b'o' | b's' | b't' | b'w')
                    && value.iter().take(11).any(|byte| matches!(byte, b' ' | 0xc2))
                    && value.iter().take(24).any(u8::is_ascii_digit)
            }
        }
}

/// The time of the line that a record carries.
pub(super) fn in_message(view: View<'_>, rules: &TimeRules) -> Option<Located> {
    let stated = view
        .table
        .lines
        .iter()
        .find_map(|line| line.time)
        .filter(|_| view.table.edition.has(Change::TimesOfWrappedLines));
    if stated.is_some() {
        return stated.map(Located::in_its_place);
    }
    view.table.declared.paths().chain(MESSAGES.iter().map(|name| name.as_bytes())).find_map(|name| {
        let message = view.find(name).first_value().filter(|it| it.kind == Kind::String)?.bytes;
        // JSON in it has become fields, which have been judged.
        let (start, written) = (!message.starts_with(b"{")).then(|| in_text(message, rules))??;
        Some(past_id(message, prose::weigh(message, start, written, Standing::Own, rules), rules))
    })
}
