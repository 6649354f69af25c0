//! A time with no zone is taken as UTC. If it is local, a bound near it may leave its line out, and the answer says so.

use std::time::Duration;

use spoor_catalog::SourceState;
use spoor_model::{TimeRange, Timestamp};

use super::question::Selection;

/// How far clocks are behind UTC in the far west, and ahead of it in the far east.
const MOST_BEHIND: Duration = Duration::from_hours(12);
const MOST_AHEAD: Duration = Duration::from_hours(14);
const MOST_SOURCES_NAMED: usize = 10;

pub fn warning(selection: &Selection) -> Option<String> {
    let asked = TimeRange { to: selection.asked_to, ..selection.time };
    let states = selection.unusual_sources();
    let names = Vec::from_iter(states.filter(|it| may_miss(it, asked)).map(|it| it.source.name.as_str()));
    let more = names.len().saturating_sub(MOST_SOURCES_NAMED);
    let more_names = if more > 0 { format!(" and {more} more") } else { String::new() };
    (!names.is_empty()).then(|| {
        format!(
            "Times of {}{more_names} name no zone and were taken as UTC, so this range may leave out lines within 14 hours of \
             its bounds. Widen it, or set the source's timezone, and reindex it unless that is UTC.",
            names[..names.len() - more].join(", ")
        )
    })
}

fn may_miss(SourceState { source, unzoned, .. }: &SourceState, TimeRange { from, to }: TimeRange) -> bool {
    let before = TimeRange { from: from.minus(MOST_BEHIND), to: from };
    let after = TimeRange { from: to, to: to.plus(MOST_AHEAD) };
    let is_near = |time: TimeRange| {
        from > Timestamp::MIN && time.overlaps(before) || to < Timestamp::MAX && time.overlaps(after)
    };
    source.settings.read.timezone.is_none() && unzoned.is_some_and(is_near)
}
