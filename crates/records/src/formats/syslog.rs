//! Syslog as on the wire (RFC 3164 and RFC 5424) and as daemons write it to files.

use fearless_simd::prelude::*;

use super::escapes::add_unescaped;
use super::nested::{self, Program};
use super::{LineFormat, Needs, SYSLOG, TEXT, key_value, labels, logger, older, windows_xml};
use crate::edition::{Change, Edition};
use crate::table::Fields;
use crate::table::move_under;
use crate::table::nodes::KeyHome;
use crate::text::split::{find_near, find_where, is_escaped, is_number, split_once};
use crate::time::{self, Written};

pub(super) const FORMAT: LineFormat = LineFormat { name: SYSLOG, needs: Needs::At(0, STARTS), parse };

/// Of a priority, a number, or the name of a month or a day.
const STARTS: &[u8] = b"<0123456789adfjmnostwADFJMNOSTW";

/// What a header gives. The like fields of a line in its message stand under `message`.
const HEADER_NAMES: [&str; 7] = ["priority", "timestamp", "host", "program", "pid", "message_id", "message"];

fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    parse_if(line, fields.table.nesting.is_message, fields)
}

/// For a place where a message that merely starts with a date may stand too.
pub(super) fn parse_with_program(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    parse_if(line, true, fields)
}

fn parse_if(line: &[u8], needs_program: bool, fields: &mut Fields<'_>) -> Option<()> {
    let first = fields.table.nodes.count();
    let message = header(line, fields, false)?;
    let program = fields.added_since(first, "program").map(|it| it.of(fields.view().text));
    if needs_program && program.is_none() {
        return None;
    }
    let program = Program::named(program);
    fields.add("message", message);
    if fields.table.edition.has(Change::NestedTextOfAnyFormat) {
        add_nested(message, program, fields);
    } else if !older::add_message(message, fields) {
        key_value::add_pairs(message, fields);
    }
    if message.starts_with(b"date=") && fields.table.edition.has(Change::SyslogDialects) {
        fields.set_time(fortigates_time(fields));
    }
    Some(())
}

/// The message is the last field so far.
fn add_nested(message: &[u8], program: Program, fields: &mut Fields<'_>) {
    let (first, time) = (fields.table.nodes.count(), fields.table.time);
    let format = nested::add_message(message, program, fields.table.nesting.is_wrapped, fields);
    // Windows events are often collected long after they happened.
    if format != windows_xml::FORMAT.name {
        fields.table.time = time.or(fields.table.time);
    }
    for index in first..fields.table.nodes.count() {
        let node = &fields.table.nodes.all()[index];
        let is_headers = || HEADER_NAMES.iter().any(|name| name.as_bytes() == fields.view().key(node));
        // A key that the line spells is that line's to choose.
        if node.parent == 0
            && node.key_home == KeyHome::Names
            && format != TEXT
            && format != key_value::FORMAT.name
            && is_headers()
        {
            move_under(fields.raw, fields.table, index, first as u32);
        } else if node.parent as usize > first {
            move_under(fields.raw, fields.table, index, node.parent);
        }
    }
}

/// The program that wrote a line of syslog, which gives no fields here.
pub(super) fn program_of<'a>(line: &'a [u8], fields: &mut Fields<'_>) -> Option<&'a [u8]> {
    let (first, mut program) = (fields.table.nodes.count(), None);
    fields.attempt(|fields| {
        header(line, fields, false)?;
        program = fields.added_since(first, "program");
        None::<()>
    });
    let (span, start) = (program?, fields.span(line).start);
    line.get(span.start.checked_sub(start)? as usize..(span.end - start) as usize)
}

/// A header with no zone may be by the device's clock or by a relay's, so the event's own time is the surer.
fn fortigates_time(fields: &Fields<'_>) -> Option<Written> {
    let view = fields.view();
    let value = |name: &[u8]| Some(view.find(name).first_value()?.bytes);
    let has_zone = |time: &Written| matches!(time, Written::Civil(civil) if civil.states_zone());
    // It names no program, and what follows one may be a client's text.
    let is_its_own = value(b"logid").is_some() && value(b"program").is_none();
    if !is_its_own || fields.table.time.is_none_or(|time| has_zone(&time)) {
        return None;
    }
    let (date, _) = time::scan(value(b"date")?, Edition::OF_STRUCTURE)?;
    let local = time::scan_date_and_clock(date, value(b"time")?, Edition::OF_STRUCTURE)?;
    Some(super::zone_fields::in_stated_zone(view, local)).filter(has_zone)
}

/// [`add_prefix`] for a format whose name must start a word. It may follow a tag's colon, or RFC 5424's byte-order mark.
pub(super) fn add_prefix_of_name(prefix: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let edition = fields.table.edition;
    let prefix = prefix
        .strip_suffix("\u{feff}".as_bytes())
        .filter(|_| edition.has(Change::CefAndLeefAsTags))
        .unwrap_or(prefix);
    let is_after_tag = edition.has(Change::CefAndLeefAsTags) && prefix.ends_with(b":");
    (is_after_tag || matches!(prefix.last(), None | Some(b' ' | b'>'))).then(|| add_prefix(prefix, fields))?
}

/// For a format that is carried by syslog: reads what stands before it. None if that is already some message's start,
/// so that the rest is only text in it, which a client may have sent.
pub(super) fn add_prefix(prefix: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    // In a message, only a further header that a relay has kept may stand first.
    let is_relayed = || {
        (prefix.starts_with(b"<") || time::scan(prefix, Edition::OF_STRUCTURE).is_some())
            && is_only_header(prefix, false)
    };
    if fields.table.nesting.is_message && !prefix.is_empty() && !is_relayed() {
        return None;
    }
    let takes_any = fields.table.edition.lacks(Change::ClientTextIsDistrusted) || fields.is_format_chosen;
    let is_header = |text| is_only_header(text, false) || logger::is_header(text);
    let add_header =
        |text, fields: &mut Fields<'_>| fields.attempt(|fields| header(text, fields, true).map(drop));
    if takes_any || is_header(prefix) {
        add_header(prefix, fields);
        // A client may have written a logger's whole message, and must not choose the time of its line.
        if !takes_any && fields.table.edition.has(Change::LoggersTimeStands) && !is_only_header(prefix, false)
        {
            let written = time::find_with_clock(prefix)
                .and_then(|at| time::scan(&prefix[at.start..], Edition::OF_STRUCTURE));
            fields.set_time(written.map(|(civil, _)| Written::Civil(civil)));
            fields.keeps_time = true;
        }
        return Some(());
    }
    let sure = Some(labels::split(prefix, false)).filter(|(start, _)| is_header(start));
    let habitual = || {
        let (start, pairs) = fields.table.habits.has_long_prefix.then(|| labels::split(prefix, true))?;
        (is_header(start) || is_only_header(start, true)).then_some((start, pairs))
    };
    let (start, pairs) = sure.or_else(habitual)?;
    add_header(start, fields);
    key_value::add_pairs(pairs, fields);
    fields.keeps_time = sure.is_none();
    Some(())
}

/// Devices and relays bend the RFCs, so this asks only for their parts: times, each with a host and a program at most.
fn is_only_header(mut rest: &[u8], takes_any_words: bool) -> bool {
    /// A host, and a product's name of two words.
    const WORDS_AFTER_TIME: usize = 3;
    /// RFC 5424 adds a process, a message's ID and structured data.
    const STRUCTURED_WORDS: usize = 5;
    let (mut words, mut is_syslog, mut is_structured) = (Vec::<&[u8]>::new(), false, false);
    let mut most = 1;
    loop {
        rest = rest.trim_ascii_start();
        rest = &rest[octet_count(rest).map_or(0, |(_, length)| length)..];
        let priority =
            rest.strip_prefix(b"<").and_then(|it| split_once(it, b'>')).filter(|it| is_number(it.0));
        // After a time that any program may write, two plain words are more likely a message's first.
        let is_prose = !is_syslog
            && !takes_any_words
            && words.len() > 1
            && words.iter().all(|word| word.iter().all(u8::is_ascii_alphabetic))
            && !matches!(words[..], [b"stdout" | b"stderr", [_]]);
        let length = if rest.is_empty() || is_prose || is_daemons_remark(rest.trim_ascii_end()) {
            return !is_prose;
        } else if is_syslog && !is_structured && rest.starts_with(b"- ") {
            1
        } else if let Some((_, after)) = priority {
            (words, is_syslog, most) = (Vec::new(), true, WORDS_AFTER_TIME);
            rest.len() - after.len()
        } else if is_syslog && matches!(rest, [b'1', b' ', b'0'..=b'9' | b'-', ..]) {
            (words, is_structured, most) = (Vec::new(), true, STRUCTURED_WORDS);
            // A dash stands for a time that is not known.
            if rest[2] == b'-' { 3 } else { 2 }
        } else if let Some((civil, length)) = time::scan(rest, Edition::OF_STRUCTURE) {
            words.clear();
            (is_syslog, most) = (is_syslog || civil.year.is_none(), most.max(WORDS_AFTER_TIME));
            length + usize::from(rest.get(length) == Some(&b':'))
        } else if is_structured && rest.starts_with(b"[") {
            most = 0;
            memchr::memchr_iter(b']', rest)
                .find(|&end| !is_escaped(rest, end))
                .map_or(rest.len(), |end| end + 1)
        } else {
            let word = &rest[..memchr::memchr2(b' ', b'\t', rest).unwrap_or(rest.len())];
            let is_name =
                !word.iter().any(|byte| b"\"='{".contains(byte)) && word[0] != b'[' && !time::is_level(word);
            // A product's name may be longer, but a message's words are not all capitalised.
            let is_product = || {
                let mut name = words.iter().skip(1).chain([&word]);
                takes_any_words || is_syslog && name.all(|word| word[0].is_ascii_uppercase())
            };
            let is_too_many = words.len() >= most && !(most == WORDS_AFTER_TIME && is_product());
            if is_too_many || words.last().is_some_and(|tag| tag.ends_with(b":")) || !is_name {
                return false;
            }
            words.push(word);
            word.len()
        };
        rest = &rest[length..];
    }
}

/// What Solaris, rsyslog, NetScaler and Carbon Black put between the header and the message.
fn is_daemons_remark(text: &[u8]) -> bool {
    let words = Vec::from_iter(text.split(|&byte| byte == b' ').take(10));
    match words[..] {
        [b"[ID", number, [.., b']']] | [b"message", b"repeated", number, b"times:", b"["] => {
            is_number(number)
        }
        [[_, b'-', b'P', b'P', b'E', b'-', ..], b":", .., b":"] => words.len() < 10,
        [pair] => ["reason=watchlist.", "reason=feed.", "reason=alert."]
            .iter()
            .any(|start| pair.starts_with(start.as_bytes())),
        _ => false,
    }
}

/// The length that stands before a message sent over TCP, and how many bytes that takes with its space.
#[inline]
pub(crate) fn octet_count(text: &[u8]) -> Option<(usize, usize)> {
    let digits = |text: &[u8]| text.iter().take(7).take_while(|byte| byte.is_ascii_digit()).count();
    let (count, rest) = text.split_at(digits(text));
    let priority = rest.strip_prefix(b" <").filter(|_| matches!(count, [b'1'..=b'9', ..]))?;
    if !matches!(digits(priority), 1..=3) || priority.get(digits(priority)) != Some(&b'>') {
        return None;
    }
    Some((str::from_utf8(count).ok()?.parse().ok()?, count.len() + 1))
}

/// Gives the message.
fn header<'a>(line: &'a [u8], fields: &mut Fields<'_>, is_expected: bool) -> Option<&'a [u8]> {
    let line = &line[octet_count(line)
        .filter(|_| fields.table.edition.has(Change::OctetCounts))
        .map_or(0, |(_, prefix)| prefix)..];
    let priority = line.strip_prefix(b"<").and_then(|rest| split_once(rest, b'>'));
    let priority = priority.filter(|(digits, _)| digits.len() <= 3 && is_number(digits));
    let mut rest = line;
    if let Some((digits, after)) = priority {
        fields.add("priority", digits);
        rest = after.trim_ascii_start();
        if let Some(structured) = rest.strip_prefix(b"1 ") {
            return structured_header(structured, fields);
        }
    }
    let is_certain = priority.is_some() || is_expected;
    let Some((civil, length)) =
        time::scan_inlined(rest, fields.table.edition).filter(|(civil, _)| civil.has_clock)
    else {
        return priority.map(|_| rest);
    };
    let (timestamp, after) = rest.split_at(length);
    let is_traditional = civil.year.is_none()
        && (fields.table.edition.lacks(Change::SyslogDialects) || !timestamp[0].is_ascii_digit());
    // Any program's log may start with a date and a time. Only syslog's own spellings count.
    if !is_certain && !is_traditional && timestamp.get(10) != Some(&b'T') {
        return None;
    }
    fields.add("timestamp", timestamp);
    fields.set_time(Some(Written::Civil(civil)));

    let Some(rest) = after.strip_prefix(b" ").or_else(|| after.strip_prefix(b": ")) else {
        return (is_certain && after.is_empty()).then_some(after);
    };
    let is_certain = is_certain || is_traditional;
    if is_certain && let Some(message) = tag(rest, fields) {
        return Some(message);
    }
    let (host, rest) = split_once(rest, b' ').unwrap_or((rest, &rest[rest.len()..]));
    let is_level =
        || matches!(host, b"TRACE" | b"DEBUG" | b"INFO" | b"WARN" | b"WARNING" | b"ERROR" | b"FATAL");
    if !(is_certain || !is_level() && find_near(b'=', host).is_none()) {
        return None;
    }
    if !host.is_empty() {
        fields.add("host", host);
    }
    tag(rest, fields).or_else(|| tag_after_selector(rest, fields)).or(is_certain.then_some(rest))
}

/// BusyBox's `auth.info program[pid]: message`
fn tag_after_selector<'a>(text: &'a [u8], fields: &mut Fields<'_>) -> Option<&'a [u8]> {
    const FACILITIES: &str = "kern user mail daemon auth syslog lpr news uucp cron authpriv ftp local";
    let (selector, rest) =
        split_once(text, b' ').filter(|_| fields.table.edition.has(Change::SyslogDialects))?;
    let (facility, level) = str::from_utf8(selector).ok()?.split_once('.')?;
    let facility = facility.trim_end_matches(|c: char| c.is_ascii_digit());
    let is_level =
        "emerg panic alert crit err error warn warning notice info debug".split(' ').any(|it| it == level);
    if !is_level || !FACILITIES.split(' ').any(|it| it == facility) {
        return None;
    }
    tag(rest, fields).inspect(|_| fields.add("selector", selector))
}

/// `program[pid]: message`
#[inline(always)]
fn tag<'a>(text: &'a [u8], fields: &mut Fields<'_>) -> Option<&'a [u8]> {
    let (word, rest) = text
        .split_at(find_where(text, |part| part.simd_eq(b' ') | part.simd_eq(b':')).filter(|&end| end > 0)?);
    let ([b':', b' ', message @ ..] | [b':', message @ ..]) = rest else { return None };
    if rest.len() != 1 && rest[1] != b' ' {
        return None;
    }
    // Searching all the text is quicker than searching a short word.
    match word.strip_suffix(b"]").and_then(|word| word.split_at_checked(find_near(b'[', text)?)) {
        Some((program, [_, pid @ ..])) => {
            fields.add("program", program);
            fields.add("pid", pid);
        }
        _ => fields.add("program", word),
    }
    Some(message)
}

const STRUCTURED_NAMES: [&str; 5] = ["timestamp", "host", "program", "pid", "message_id"];

/// Some devices start as RFC 5424 does, but have fewer words and no structured data.
fn header_words(text: &[u8]) -> usize {
    /// Meraki's: seconds since 1970, the device and the kind of event.
    const WORDS_WITH_EPOCH: usize = 3;
    let words = || text.split(|&byte| byte == b' ');
    let is_name = |word: &&[u8]| !word.iter().any(|byte| b"={".contains(byte));
    let names = words().take(STRUCTURED_NAMES.len()).take_while(is_name).count();
    let has_data = matches!(words().nth(STRUCTURED_NAMES.len()), Some(b"-" | [b'[', ..]));
    let is_epoch = |time: &[u8]| time.iter().all(|&byte| byte.is_ascii_digit() || byte == b'.');
    // A program and a process may be any word too, but JSON or two pairs are a message.
    let may_be_odd_names = || {
        let mut tags = words().take(STRUCTURED_NAMES.len()).skip(2);
        !tags.clone().any(|word| word.contains(&b'"'))
            && tags.clone().filter(|word| word.contains(&b'=')).count() < 2
            && tags.any(|word| is_name(&word))
    };
    match words().next().is_some_and(is_epoch) {
        // A message's ID may be any word.
        _ if has_data && names + 1 >= STRUCTURED_NAMES.len() => STRUCTURED_NAMES.len(),
        true => names.min(WORDS_WITH_EPOCH),
        false if has_data && may_be_odd_names() => STRUCTURED_NAMES.len(),
        false => names,
    }
}

/// `time host program pid message-id [id name="value"]... message`
fn structured_header<'a>(mut rest: &'a [u8], fields: &mut Fields<'_>) -> Option<&'a [u8]> {
    let length = if fields.table.edition.has(Change::SyslogDialects) {
        header_words(rest)
    } else {
        STRUCTURED_NAMES.len()
    };
    for &name in &STRUCTURED_NAMES[..length] {
        let (value, after) = split_once(rest, b' ').unwrap_or((rest, &rest[rest.len()..]));
        if name == "timestamp" {
            fields.set_time(time::whole(value, fields.table.edition));
        }
        if !matches!(value, b"-" | b"") {
            fields.add(name, value);
        }
        // The bytes do not tell an odd name from the first pair of a message, so it is read as both.
        if fields.table.edition.has(Change::SyslogDialects) {
            key_value::add_pairs(value, fields);
        }
        rest = after;
    }
    while rest.starts_with(b"[") {
        if fields.table.edition.has(Change::StructuredData)
            && let Some(after) = fields.attempt(|fields| structured_element(rest, fields))
        {
            rest = after;
            continue;
        }
        if fields.table.edition.has(Change::CheckPointsElements)
            && let Some(after) = fields.attempt(|fields| check_points_element(rest, fields))
        {
            rest = after;
            continue;
        }
        let Some(end) = memchr::memchr_iter(b']', rest).find(|&end| !is_escaped(rest, end)) else { break };
        key_value::add_pairs(&rest[1..end], fields);
        rest = &rest[end + 1..];
    }
    let message = rest.strip_prefix(b"- ").or_else(|| rest.strip_prefix(b" ")).unwrap_or(rest);
    Some(message.strip_prefix("\u{feff}".as_bytes()).unwrap_or(message))
}

/// Reads `[id name="value"...]` if it is just as RFC 5424 has it, and gives what follows.
fn structured_element<'a>(text: &'a [u8], fields: &mut Fields<'_>) -> Option<&'a [u8]> {
    let (id, mut rest) = text[1..].split_at(text[1..].iter().position(|byte| b" ]=\"".contains(byte))?);
    fields.add("sd_id", id);
    while let Some(parameter) = rest.strip_prefix(b" ") {
        rest = add_parameter(parameter, b'=', fields)?;
    }
    rest.strip_prefix(b"]")
}

/// Likewise for `[name:"value"; ...]`.
fn check_points_element<'a>(text: &'a [u8], fields: &mut Fields<'_>) -> Option<&'a [u8]> {
    let mut rest = &text[1..];
    loop {
        rest = add_parameter(rest, b':', fields)?;
        rest = rest.strip_prefix(b";").unwrap_or(rest).trim_ascii_start();
        if let Some(after) = rest.strip_prefix(b"]") {
            return Some(after);
        }
    }
}

/// A name, the mark, and a value in quotes. Gives what follows.
fn add_parameter<'a>(text: &'a [u8], mark: u8, fields: &mut Fields<'_>) -> Option<&'a [u8]> {
    let escape = |after: &[u8]| after.first().filter(|byte| b"\"\\]".contains(byte)).map(|&byte| (byte, 1));
    let (name, quoted) = split_once(text, mark).filter(|(name, _)| !name.contains(&b' '))?;
    let quoted = quoted.strip_prefix(b"\"")?;
    let end = memchr::memchr_iter(b'"', quoted).find(|&end| !is_escaped(quoted, end))?;
    add_unescaped(fields, name, &quoted[..end], escape);
    Some(&quoted[end + 1..])
}
