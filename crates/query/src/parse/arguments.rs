//! Refuses a call that could give nothing but null, so that a mistake is an error and not an empty answer.

use std::ops::Range;

use encoding_rs::Encoding;
use jiff::fmt::strtime;
use regex_automata::util::interpolate;

use super::columns::{Columns, Holds};
use super::{ParseError, Parsed};
use crate::Formula;
use crate::compute::{Definition, Takes, Value, text_regex, time_zone};
use crate::text::Network;

pub(super) fn unknown_function(name: &str, start: usize) -> ParseError {
    let names = Vec::from_iter(Definition::all().filter(|it| it.is_function()).map(|it| it.name));
    ParseError::new(start..start + name.len(), format!("`{name}` is not a function"))
        .suggest(format!("there are {}", names.join(", ")))
}

pub(super) fn check_call(definition: &Definition, arguments: &[Formula], span: Range<usize>) -> Parsed<()> {
    let &Definition { name, least, most, .. } = definition;
    if !(least..=most).contains(&arguments.len()) {
        let count = match (least, most) {
            (1, 1) => "1 argument".to_owned(),
            (_, usize::MAX) => format!("{least} or more arguments"),
            _ if least == most => format!("{least} arguments"),
            _ => format!("{least} or {most} arguments"),
        };
        return Err(ParseError::new(span, format!("`{name}` takes {count}")));
    }
    for (at, argument) in arguments.iter().enumerate() {
        let takes = definition.argument(at, arguments.len());
        if let (Takes::Format, "strptime", Formula::Text(format)) = (takes, name, argument)
            && format.split("%%").any(|part| part.contains("%Z"))
        {
            return Err(ParseError::new(
                span,
                "`strptime` cannot read `%Z`, since zones share abbreviations",
            )
            .suggest(
                "write the abbreviation itself, as in `%H:%M GMT`, and give the zone as a third argument",
            ));
        }
        if !fits(takes, argument, name, arguments) {
            return Err(ParseError::new(
                span,
                format!("argument {} of `{name}` must be {}", at + 1, wanted(takes)),
            ));
        }
    }
    Ok(())
}

/// Splunk's `_time` is a number, and its formulas would be null on every line.
pub(super) fn check_times(
    definition: &Definition,
    arguments: &[Formula],
    columns: &Columns,
    span: Range<usize>,
) -> Parsed<()> {
    let holds = Vec::from_iter(arguments.iter().map(|it| columns.given_by(it)));
    let is_wrong = match (definition.name, &holds[..]) {
        ("=" | "<" | "<=" | ">" | ">=", [Holds::Times, Holds::Numbers] | [Holds::Numbers, Holds::Times])
        | ("+", [Holds::Times, Holds::Times])
        | ("-", [Holds::Numbers, Holds::Times])
        | ("tonumber", [Holds::Times]) => true,
        _ => (0..holds.len())
            .any(|at| holds[at] == Holds::Times && definition.argument(at, holds.len()) == Takes::Number),
    };
    if is_wrong {
        return Err(ParseError::new(span, "this takes a time for a number").suggest(
            "for its seconds since 1970 write `epoch(@time)`, and for the start of its hour `bin(@time, 1h)`",
        ));
    }
    Ok(())
}

fn wanted(takes: Takes) -> &'static str {
    match takes {
        Takes::Any => "a value, and no regular expression",
        Takes::Condition => "a condition, such as `n > 5`",
        Takes::Number => "a number",
        Takes::NumberOrTime => "a number or a time; to join text write `concat(a, \"-\", b)`",
        Takes::Network => "a network, such as `\"10.0.0.0/8\"`",
        Takes::Regex => "a regular expression between slashes",
        Takes::Replacement => {
            "text in quotes, with `${1}` or `${name}` for a group that the expression has, and `$$` for `$`"
        }
        Takes::Format => {
            "a format in quotes, such as `\"%Y-%m-%d %H:%M:%S\"`; one that is read needs a whole date"
        }
        Takes::Encoding => "an encoding in quotes, such as `\"utf-16le\"` or `\"utf-8\"`",
        Takes::Zone => "a time zone in quotes, such as `\"Europe/Paris\"`",
    }
}

fn fits(takes: Takes, argument: &Formula, function: &str, all: &[Formula]) -> bool {
    let value = match (takes, argument) {
        (_, Formula::Regex(_)) => return takes == Takes::Regex,
        (Takes::Replacement, Formula::Text(text)) => return names_only_groups(text, all),
        (Takes::Format, Formula::Text(format)) => return is_format(format, function == "strptime"),
        (Takes::Zone, Formula::Text(zone)) => return time_zone(zone).is_some(),
        (Takes::Encoding, Formula::Text(name)) => {
            return Encoding::for_label_no_replacement(name.as_bytes()).is_some();
        }
        (Takes::Regex | Takes::Replacement | Takes::Format | Takes::Zone | Takes::Encoding, _) => {
            return false;
        }
        (_, Formula::Null | Formula::Read(_) | Formula::Call(..)) => return true,
        (_, Formula::Bool(truth)) => Value::Bool(*truth),
        (_, Formula::Number(number)) => Value::Number(*number),
        (_, Formula::Time(time)) => Value::Time(*time),
        (_, Formula::Text(text)) => Value::Text(text.into()),
    };
    match takes {
        Takes::Condition => value.truth().is_some(),
        Takes::Number => value.number().is_some(),
        Takes::NumberOrTime => value.number().is_some() || value.time().is_some(),
        Takes::Network => value.text().and_then(|text| Network::parse(&text)).is_some(),
        _ => true,
    }
}

/// The library reads `$1st` as a group called `1st`, and puts nothing for a group that is not there.
fn names_only_groups(replacement: &str, arguments: &[Formula]) -> bool {
    let [_, Formula::Regex(regex), ..] = arguments else { return false };
    let Ok(regex) = text_regex(regex) else { return false };
    let number = |name: &str| regex.capture_names().position(|it| it == Some(name)).or(Some(usize::MAX));
    let mut are_there = true;
    interpolate::string(
        replacement,
        |at, _| are_there &= at < regex.captures_len(),
        number,
        &mut String::new(),
    );
    // As sed and Splunk write a group.
    are_there && !(1..regex.captures_len()).any(|at| replacement.contains(&format!("\\{at}")))
}

fn is_format(format: &str, is_read: bool) -> bool {
    let sample =
        jiff::Timestamp::constant(1_772_359_200, 500_000_000).to_zoned_datetime(jiff::tz::TimeZone::UTC);
    let Ok(written) = strtime::format(format, &sample) else { return false };
    !is_read
        || strtime::parse(format, written)
            .is_ok_and(|it| it.to_timestamp().is_ok() || it.to_datetime().is_ok())
}
