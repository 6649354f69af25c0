//! A record's time as 0.2.0 found it, for the blocks that it indexed. Their ranges of time hold these and no others.

use super::other_fields::with_separate_clock;
use crate::edition::Edition;
use crate::table::view::View;
use crate::time::epoch::spreadsheet_serial;
use crate::time::in_text::{leading, leading_number, time_at, word_starts};
use crate::time::{TimeRules, Written, whole};

pub(super) fn locate(
    view: View<'_>,
    raw: &[u8],
    rules: &TimeRules,
    in_usual_field: impl FnOnce() -> Option<Written>,
) -> Option<Written> {
    if view.table.json_nodes.is_some() || view.table.format == "zeek" {
        in_usual_field()
    } else if view.table.format == "csv" {
        in_usual_field().or_else(|| in_any_column(view, rules))
    } else {
        let at = |index: usize| time_at(&raw[index..], rules, Edition::First);
        let in_text = || leading_number(raw).or_else(|| word_starts(raw).find_map(at));
        leading(raw, Edition::First).or_else(in_usual_field).or_else(in_text)
    }
}

/// The first column that holds a date.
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
        match rules.by_layout(value).or_else(|| whole(value, Edition::First)) {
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
