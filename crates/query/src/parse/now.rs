//! `now` in a scheduled rule's query. Each period's end is written in its place, which leaves a plain query, so neither
//! the searcher nor the evaluator knows of a clock.

use std::collections::BTreeMap;

use spoor_model::Timestamp;

use super::cursor::{Cursor, ends_word};
use super::{ParseError, Parsed, parse_duration, parse_from};
use crate::Query;

const NOW: &str = "now";

/// By where each starts: where it ends, and the nanoseconds that are added to it.
pub(super) type Nows = BTreeMap<usize, (usize, i64)>;

#[derive(Clone, Debug)]
pub struct ScheduledQuery {
    text: String,
    nows: Nows,
}

impl ScheduledQuery {
    /// The query has some time in place of each `now`. As in any rule, a `*` in quotes is refused wherever it stands.
    pub fn parse(text: &str) -> Result<(Self, Query), ParseError> {
        let (query, cursor) = parse_from(Cursor { nows: Some(Nows::new()), ..Cursor::new(text) })?;
        match cursor.terms.into_iter().find_map(|term| term.quoted_star) {
            Some(refusal) => Err(refusal),
            None => Ok((Self { text: text.to_owned(), nows: cursor.nows.unwrap_or_default() }, query)),
        }
    }

    pub fn at(&self, now: Timestamp) -> String {
        let (mut text, mut copied) = (String::new(), 0);
        for (&start, &(end, offset)) in &self.nows {
            // Without the space, a sign that follows would be read as the time's zone.
            text += &format!("{}{} ", &self.text[copied..start], Timestamp(now.0.saturating_add(offset)));
            copied = end;
        }
        (text + &self.text[copied..]).trim_end().to_owned()
    }
}

/// Takes `now` or `now()` if that is next in a scheduled rule's formula.
pub(super) fn in_formula(cursor: &mut Cursor<'_>, name: &str) -> Option<Timestamp> {
    let (start, length) = (cursor.at, length_of_now(cursor.rest()).filter(|_| name.len() == NOW.len())?);
    cursor.nows.as_mut()?.insert(start, (start + length, 0));
    cursor.at += length;
    Some(Timestamp::default())
}

/// Takes `now`, `now-30m` or `now + 1h` if that is next in a comparison.
pub(super) fn in_comparison(cursor: &mut Cursor<'_>) -> Parsed<Option<Timestamp>> {
    let start = cursor.at;
    let Some(length) = length_of_now(cursor.rest()) else { return Ok(None) };
    cursor.at += length;
    let (ends, after) = (cursor.rest().chars().next().is_none_or(ends_word), cursor.rest().trim_start());
    let mut offset = 0;
    if let Some(rest) = after.strip_prefix(['-', '+']) {
        cursor.at = cursor.text.len() - rest.trim_start().len();
        let span = parse_duration(cursor.bare()).ok_or_else(|| {
            cursor.error("expected a length of time").suggest("write it like `now-30m` or `now-7d`")
        })?;
        cursor.at += cursor.bare().len();
        offset = span.as_nanos() as i64 * if after.starts_with('-') { -1 } else { 1 };
    } else if !ends {
        cursor.at = start;
        return Ok(None);
    }
    let Some(nows) = &mut cursor.nows else {
        return Err(ParseError::new(start..cursor.at, "only a rule with a `schedule` knows `now`").suggest(
            "write a time like `2026-03-01T10:00:00Z`, or try the rule with `spoor rule backtest`",
        ));
    };
    nows.insert(start, (cursor.at, offset));
    Ok(Some(Timestamp(offset)))
}

pub(super) fn is_now(text: &str) -> bool {
    text.split(['-', '+']).next().is_some_and(|it| it.eq_ignore_ascii_case(NOW))
}

fn length_of_now(text: &str) -> Option<usize> {
    let (_, rest) = text.split_at_checked(NOW.len()).filter(|(head, _)| head.eq_ignore_ascii_case(NOW))?;
    Some(NOW.len() + if rest.starts_with("()") { "()".len() } else { 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_noon(text: &str) -> Result<String, String> {
        let (query, _) = ScheduledQuery::parse(text).map_err(|error| error.to_string())?;
        let plain = query.at("2026-03-01T12:00:00Z".parse().unwrap());
        crate::parse(&plain).unwrap();
        Ok(Vec::from_iter(plain.replace("2026-03-01T", "").split_whitespace()).join(" "))
    }

    #[test]
    fn now_becomes_a_time_only_where_it_stands_for_one() {
        const LAST: &str = "* | stats max(@time) as last by host |";
        for (stages, expected) in [
            ("where last < now-30m", "where last < 11:30:00Z"),
            ("where (last>=NOW() - 90s) last<now+1h", "where (last>=11:58:30Z ) last<13:00:00Z"),
            ("where last < now host = \"now\" | limit 5", "where last < 12:00:00Z host = \"now\" | limit 5"),
            ("eval a = now-last, b = now() - 5m", "eval a = 12:00:00Z -last, b = 12:00:00Z - 5m"),
            ("eval now = last | eval a = now", "eval now = last | eval a = now"),
        ] {
            assert_eq!(at_noon(&format!("{LAST} {stages}")), Ok(format!("{LAST} {expected}")));
        }
        let untouched = "now é=now-5m | eval a = field(now), b = nowhere, c = now.x";
        assert_eq!(at_noon(untouched).unwrap(), untouched);
        let nested =
            |time| format!("é in (search b in (search {LAST} where last < {time} | fields host) | fields a)");
        assert_eq!(at_noon(&nested("now-1h")), Ok(nested("11:00:00Z")));
    }

    #[test]
    fn a_now_that_cannot_be_read_is_refused_with_the_fix() {
        let silent = "* | stats max(@time) as last | where last < now-30m";
        assert!(crate::parse(silent).unwrap_err().to_string().contains("`schedule`"));
        assert!(at_noon(&silent.replace("30m", "30")).unwrap_err().contains("`now-30m`"));
        assert!(at_noon("* | where seen < now-30m").unwrap_err().contains("eval t = time(f)"));
    }
}
