//! The common and combined access logs of Apache and nginx, with what is often put before and after them.

use super::escapes::{add_unescaped, byte_escape};
use super::web_client::{Parts, is_address, named_or_planted, split_last_word};
use super::{LineFormat, Needs, key_value, labels, logger};
use crate::edition::{Change, Edition};
use crate::shape::LogFormat;
use crate::table::Fields;
use crate::text::split::{
    Request, Words, find_near, is_ipv6, is_number, request_parts, split_once, with_name,
};
use crate::time::{self, Civil, Written};

pub(super) const FORMAT: LineFormat = LineFormat { name: "web-access", needs: Needs::Nothing, parse };

const COLUMNS_AFTER_STATUS: usize = 4;
/// Apache's `ssl_request_log` has these between the time and the request.
const SSL_COLUMNS: [&str; 3] = ["client_ip", "ssl_protocol", "ssl_cipher"];

/// For a source with a `log_format`. None if the line does not fit.
fn parse_by(layout: &LogFormat, line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let mut time = None;
    layout.each_value(line, |name, value| match name {
        "request" => add_request(value, fields),
        // Before its port, it would read as another address.
        _ if value.contains(&b':') && is_ipv6(value) => fields.add_decoded(name, |out| out.extend(value)),
        "client_ip" => add_endpoint(value, fields),
        "time" | "msec" | "timestamp" => {
            time = time.or_else(|| time::whole(value, fields.table.edition));
            fields.add(name, value);
        }
        _ => add_unescaped(fields, name, value, byte_escape),
    })?;
    fields.set_time(time.filter(|it| it.has_clock()));
    Some(())
}

fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    if let Some(layout) = fields.table.log_format.clone() {
        return parse_by(&layout, line, fields);
    }
    let edition = fields.table.edition;
    let (before, rest) = if edition.has(Change::ClientTextIsDistrusted) {
        split_at_time(line, fields.table.edition)?
    } else {
        split_once(line, b'[')?
    };
    let (civil, length) =
        time::scan_inlined(rest, fields.table.edition).filter(|(civil, _)| civil.has_clock)?;
    let after = rest[length..].strip_prefix(b"] ")?;
    let mut words = Words::of(after);
    let is_ssl_log = before.is_empty();
    if is_ssl_log {
        for name in SSL_COLUMNS {
            fields.add(name, words.next()?);
        }
    } else if edition.has(Change::ClientTextIsDistrusted) {
        add_client_from_left(before.strip_suffix(b" ")?, line, civil, fields)?;
    } else {
        add_client(before.strip_suffix(b" ")?, line, fields)?;
    }
    fields.add("time", &rest[..length]);
    fields.set_time(Some(Written::Civil(civil)));

    if !words.rest.trim_ascii_start().starts_with(b"\"") {
        return None;
    }
    add_request(words.next()?, fields);
    let Some(first) = words.next() else { return Some(()) };
    if !is_number(first) && first != b"-" {
        return None;
    }
    let mut index = 1;
    if is_ssl_log {
        add(fields, "bytes", first);
    } else {
        add(fields, "status", first);
        // One by one, so that no name is copied by a call.
        let whole = add_next(fields, b"bytes", &mut words)
            && add_next(fields, b"referer", &mut words)
            && add_next(fields, b"user_agent", &mut words)
            && add_next(fields, b"forwarded_for", &mut words);
        if !whole {
            return Some(());
        }
        index += COLUMNS_AFTER_STATUS;
    }
    for (index, value) in (index..).zip(words) {
        with_name(&[""], index, |name| add(fields, name, value));
    }
    Some(())
}

#[inline(always)]
pub(super) fn add_request(request: &[u8], fields: &mut Fields<'_>) {
    add(fields, "request", request);
    if let Some(Request { method, target, protocol }) = request_parts(request) {
        add(fields, "method", method);
        add(fields, "uri", target);
        if let Some(protocol) = protocol {
            add(fields, "protocol", protocol);
        }
    }
}

/// What a layout has after the request, the status, the size, the referer and the user agent, as far as it has those.
pub(super) fn after_usual_columns(line: &[u8]) -> Option<&[u8]> {
    const COLUMNS: usize = 5;
    let mut words = Words::of(split_once(split_at_time(line, Edition::OF_LOG_FORMATS)?.1, b']')?.1);
    for _ in 0..COLUMNS {
        let rest = words.rest.trim_ascii_start();
        if words.next().is_some_and(|word| word.contains(&b'=') && !rest.starts_with(b"\"")) {
            return Some(rest);
        }
    }
    Some(words.rest)
}

#[inline(always)]
fn add(fields: &mut Fields<'_>, name: impl AsRef<[u8]>, value: &[u8]) {
    if fields.may_have_rare_bytes {
        add_unescaped(fields, name, value, byte_escape)
    } else {
        fields.add(name, value)
    }
}

#[inline(always)]
fn add_next(fields: &mut Fields<'_>, name: &[u8], words: &mut Words<'_>) -> bool {
    let Some(value) = words.next() else { return false };
    add(fields, name, value);
    true
}

/// `[vhost] [forwarded, ...] client ident user`
fn add_client(text: &[u8], line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let (rest, user) = split_last_word(text)?;
    let (rest, ident) = split_last_word(rest)?;
    // Nearly always the client is the first word, which the whole line shows more quickly than its start.
    let is_first = find_near(b' ', line) == Some(rest.len());
    let (before, client) = (!is_first).then(|| split_last_word(rest)).flatten().unwrap_or((&[], rest));
    add_endpoint(client, fields);
    fields.add("ident", ident);
    fields.add("user", user);
    add_before_client(before, fields);
    Some(())
}

/// The client, which a proxy may write with its port.
#[inline]
pub(super) fn add_endpoint(client: &[u8], fields: &mut Fields<'_>) {
    let colon = client
        .iter()
        .rposition(|&byte| byte == b':')
        .filter(|_| fields.table.edition.has(Change::ClientPorts));
    let (address, port) = match colon.map(|colon| (&client[..colon], &client[colon + 1..])) {
        Some(([b'[', address @ .., b']'], port)) if is_number(port) => (address, port),
        Some((address, port)) if is_number(port) && !address.contains(&b':') => (address, port),
        _ => return fields.add("client_ip", client),
    };
    fields.add("client_ip", address);
    fields.add("client_port", port);
}

/// The user, which a client chooses, may hold brackets. A quote in it is escaped, so the request's marks the time.
#[inline]
fn split_at_time(line: &[u8], edition: Edition) -> Option<(&[u8], &[u8])> {
    let first = find_near(b'[', line)?;
    let is_before_request = |&at: &usize| line[at + 1..].trim_ascii_start().starts_with(b"\"");
    let bracket = match first {
        // Or else it is an IPv6 address before its port.
        0 if edition.lacks(Change::ClientPorts) || time::scan(&line[1..], edition).is_some() => 0,
        _ => memchr::memrchr(b'[', &line[..memchr::memchr_iter(b']', line).find(is_before_request)?])?,
    };
    Some((&line[..bracket], &line[bracket + 1..]))
}

/// None unless the line has a time in brackets before a quote.
pub(super) fn before_time(line: &[u8]) -> Option<&[u8]> {
    let (before, rest) = split_at_time(line, Edition::OF_LOG_FORMATS)?;
    time::scan(rest, Edition::OF_STRUCTURE).and(before.strip_suffix(b" "))
}

/// The user may also hold spaces, and look like a client.
#[inline]
fn add_client_from_left(text: &[u8], line: &[u8], time: Civil, fields: &mut Fields<'_>) -> Option<()> {
    let (habits, alone) = (fields.table.habits, Parts::at_dash(text));
    let placed = habits.client.and_then(|place| place.parts(text, alone));
    let Some((Parts { mut before, client, ident, user }, earlier)) = placed.or(alone.map(|it| (it, None)))
    else {
        return is_no_message(text, time).then(|| add_client(text, line, fields))?;
    };
    if !(is_no_message(before, time) || is_address(client) && is_one_value(before)) {
        let (header, pairs) = labels::split(before, habits.has_long_prefix);
        if !is_address(client) || !is_no_message(header, time) {
            return None;
        }
        key_value::add_pairs(pairs, fields);
        before = header;
    }
    let first = fields.table.nodes.count();
    // A reading and no second value, which would put each line in a group of its own where lines are counted by client.
    let both =
        named_or_planted(text, client, alone).filter(|_| fields.table.edition.has(Change::RivalClients));
    both.into_iter().flatten().filter(|&it| it != client).for_each(|other| fields.keep_written(other));
    earlier.into_iter().chain([client]).for_each(|client| add_endpoint(client, fields));
    let clients = first..fields.table.nodes.count();
    if both.is_some() || clients.len() > 1 && fields.added_since(first + 1, "client_ip").is_some() {
        fields.doubt_clients(first);
    }
    fields.add("ident", ident);
    fields.add("user", user);
    add_before_client(after_header(before), fields);
    Some(())
}

/// What a logger or a container's runtime has put before the request names no host and no forwarded address.
fn after_header(before: &[u8]) -> &[u8] {
    let Some(time) = time::find_with_clock(before) else { return before };
    // A list of forwarded addresses holds whatever a client sent.
    if memchr::memmem::find(&before[..time.start], b", ").is_some() {
        return before;
    }
    let rest = split_once(&before[time.end..], b' ').filter(|_| !logger::is_header(before));
    let rest = rest.map_or(&before[before.len()..], |(_, rest)| rest);
    match split_once(rest, b' ') {
        Some((b"stdout" | b"stderr", [_, rest @ ..])) if rest.first().is_none_or(|&next| next == b' ') => {
            rest.trim_ascii_start()
        }
        _ => rest,
    }
}

/// False if the line is another log's, whose message only quotes a request.
///
/// A container's runtime or a program's logger may add the time once more, and its header or two words.
#[inline]
fn is_no_message(before: &[u8], time: Civil) -> bool {
    if before.is_empty() {
        return true;
    }
    let words = |from: usize| before[from..].split(|&byte| byte == b' ').filter(|word| !word.is_empty());
    let Some(own) = time::find_with_clock(before) else {
        // A list of forwarded addresses holds whatever a client sent.
        return words(0).all(|word| word.ends_with(b","))
            || !before.iter().any(|byte| b"=[".contains(byte))
                && (words(0).count() <= 2 || !words(0).any(time::is_level));
    };
    let is_listed = |word: &&[u8]| word.strip_suffix(b",").is_some_and(is_address);
    let is_streamed = matches!(words(own.end).next(), Some(b"stdout" | b"stderr"));
    let has_few_words = !before.iter().any(|byte| b"=[".contains(byte))
        && words(own.end).filter(|word| !is_listed(word)).count() <= 2 + usize::from(is_streamed);
    (has_few_words || logger::is_header(before))
        && time::scan(&before[own.start..], Edition::OF_STRUCTURE).is_some_and(|(own, _)| is_near(own, time))
}

/// A host's name or the last of a forwarded list, which holds whatever a client sent.
fn is_one_value(before: &[u8]) -> bool {
    before.split(|&byte| byte == b' ').rev().skip(1).all(|word| word.ends_with(b","))
        && time::find_with_clock(before).is_none()
}

/// Within a few days, whichever way round `own` has its day and month.
fn is_near(own: Civil, time: Civil) -> bool {
    const YEAR: i32 = 12 * 31;
    let place = |month: u8, day: u8| 31 * i32::from(month) + i32::from(day);
    let is_close = |month, day| (place(month, day) - place(time.month, time.day) + 4).rem_euclid(YEAR) <= 8;
    let is_new_year = matches!((own.month, time.month), (1, 12) | (12, 1));
    (own.year.is_none() || own.year == time.year || is_new_year)
        && (is_close(own.month, own.day) || own.may_be_day_first && is_close(own.day, own.month))
}

fn add_before_client(before: &[u8], fields: &mut Fields<'_>) {
    for word in before.rsplit(|&byte| byte == b' ').filter(|word| !word.is_empty()) {
        let is_listed = word.ends_with(b",") || word.ends_with(b"\"");
        let is_first = word.as_ptr() == before.as_ptr();
        let bare = word.split(|byte| b"\",".contains(byte)).find(|part| !part.is_empty()).unwrap_or(word);
        fields.add(if is_first && !is_listed { "vhost" } else { "forwarded_for" }, bare);
    }
}
