//! The error logs of nginx and Apache.

use std::net::Ipv6Addr;
use std::sync::LazyLock;

use memchr::memmem;

use super::{LineFormat, Needs};
use crate::edition::{Change, Edition};
use crate::table::{Fields, WebLine};
use crate::text::split::{Words, is_number, split_once};
use crate::time::{self, Written};

pub(super) const FORMAT: LineFormat = LineFormat { name: "web-error", needs: Needs::Nothing, parse };

fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let (text, is_apache) = match line {
        [b'[', b'A'..=b'Z', ..] => (&line[1..], true),
        [_, _, _, _, b'/', ..] => (line, false),
        _ => return None,
    };
    let (civil, length) = time::scan(text, fields.table.edition).filter(|(civil, _)| civil.has_clock)?;
    let first = fields.table.nodes.count();
    fields.add("time", &text[..length]);
    fields.set_time(Some(Written::Civil(civil)));
    let (level, rest) =
        split_once(text[length..].strip_prefix(if is_apache { &b"] ["[..] } else { b" [" })?, b']')?;
    let rest = rest.trim_ascii_start();
    let sent = if is_apache { apache(level, rest, fields) } else { nginx(level, rest, fields) }?;
    note_clients_text(first, sent, fields);
    Some(())
}

/// Apache leaves the time to syslog.
pub(super) fn parse_undated(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let (level, rest) = split_once(line.strip_prefix(b"[")?, b']')?;
    if !level.contains(&b':') || level.iter().any(|byte| b" =".contains(byte)) {
        return None;
    }
    if !rest.starts_with(b" [pid ") {
        return None;
    }
    let first = fields.table.nodes.count();
    let sent = apache(level, &rest[1..], fields)?;
    note_clients_text(first, sent, fields);
    Some(())
}

/// `sent` is the end of the line, which repeats the request, and `first` is the line's first node.
fn note_clients_text(first: usize, sent: &[u8], fields: &mut Fields<'_>) {
    let (view, nodes) = (fields.view(), first..fields.table.nodes.count());
    let has_client = view.table.nodes.all()[first..].iter().any(|node| view.key(node) == b"client_ip");
    if has_client && fields.table.edition.has(Change::ClientTextIsDistrusted) {
        let clients_text_at = Some(fields.span(sent).start);
        fields.table.web_line = Some(WebLine { nodes, is_request: false, clients_text_at, wrapper: None });
    }
}

const CLIENT: &[u8] = b"[client ";

/// `2001:db8::9:51000` reads as another address, so the one that is meant must be added to the text.
#[inline]
pub(super) fn may_split_ipv6(record: &[u8]) -> bool {
    static CLIENTS: LazyLock<memmem::Finder<'_>> = LazyLock::new(|| memmem::Finder::new(CLIENT));
    CLIENTS.find_iter(record).any(|start| {
        let address = record[start + CLIENT.len()..].iter().take_while(|byte| !b" ]".contains(byte));
        address.filter(|&&byte| byte == b':').count() > 2
    })
}

/// `[core:error] [pid 35708:tid 4328] [client 192.0.2.1:4711] message, referer: URL`. Gives the referer's part.
fn apache<'a>(level: &[u8], mut rest: &'a [u8], fields: &mut Fields<'_>) -> Option<&'a [u8]> {
    match split_once(level, b':').filter(|(_, level)| !level.contains(&b':')) {
        Some((module, level)) => [("module", module), ("level", level)]
            .into_iter()
            .for_each(|(name, value)| fields.add(name, value)),
        None => fields.add("level", level),
    }
    if let Some((process, after)) = rest.strip_prefix(b"[pid ").and_then(|text| split_once(text, b']')) {
        fields.add("pid", process.split(|&byte| byte == b':').next()?);
        rest = after.trim_ascii_start();
    }
    if let Some(start) = memmem::find(rest, CLIENT)
        && let Some((client, after)) = split_once(&rest[start + CLIENT.len()..], b']')
    {
        match split_once(client, b':').filter(|(_, port)| is_number(port)) {
            Some((address, port)) => [("client_ip", address), ("client_port", port)]
                .into_iter()
                .for_each(|(name, value)| fields.add(name, value)),
            // Apache has written the port ever since it names the module.
            None if fields.table.edition.has(Change::ClientsInWebErrors)
                && level.contains(&b':')
                && let Some((address, port)) = ipv6_and_port(client) =>
            {
                fields.add_decoded("client_ip", |out| out.extend_from_slice(address));
                fields.add("client_port", port);
            }
            None => fields.add("client_ip", client),
        }
        if start == 0 {
            rest = after.trim_ascii_start();
        }
    }
    fields.add("message", rest);
    Some(&rest[memmem::find(rest, b", referer: ").unwrap_or(rest.len())..])
}

fn ipv6_and_port(client: &[u8]) -> Option<(&[u8], &[u8])> {
    let (address, port) = str::from_utf8(client).ok()?.rsplit_once(':')?;
    (address.parse::<Ipv6Addr>().is_ok() && port.parse::<u16>().is_ok())
        .then_some((address.as_bytes(), port.as_bytes()))
}

const CONTEXT: &[u8] = b", client: ";

/// Where nginx's own account of the request starts. What a client sent stands in quotes, before it and after, and may
/// hold quotes too. Where the text fits two places, both are given, so that the client cannot hide its address.
fn context_starts(message: &[u8], edition: Edition) -> [Option<usize>; 2] {
    let (mut counted_to, mut quotes, mut unquoted, mut last) = (0, 0, None, None);
    let names_request =
        |&at: &usize| after_server(&message[at..]).is_some_and(|rest| rest.starts_with(b", request: \""));
    for start in memmem::find_iter(message, CONTEXT) {
        let context = &message[start..];
        quotes += memchr::memchr_iter(b'"', &message[counted_to..start]).count();
        (counted_to, last) = (start, Some(start));
        if !is_whole_context(context) {
            unquoted = unquoted.or((quotes % 2 == 0).then_some(start));
            continue;
        }
        // A quote gets into the message by a user's name, or by a path, which the request then has encoded.
        let may_follow_a_quote =
            context.contains(&b'%') || memmem::find(&message[..start], b" user \"").is_some();
        return match unquoted.filter(names_request) {
            Some(earlier) => [Some(earlier), may_follow_a_quote.then_some(start)],
            None => [Some(start), None],
        };
    }
    let named = || memmem::find_iter(message, CONTEXT).find(names_request);
    // With no request, nginx's account ends the line.
    let at_end = last.filter(|&at| {
        edition.has(Change::NginxErrorsWithoutRequest) && after_server(&message[at..]) == Some(b"")
    });
    [unquoted.filter(names_request).or_else(named).or(at_end).or(unquoted).or(last), None]
}

/// What follows `, client: A, server: B`.
fn after_server(context: &[u8]) -> Option<&[u8]> {
    [CONTEXT, b", server: "].into_iter().try_fold(context, |rest, label| {
        let value = rest.strip_prefix(label)?;
        Some(&value[memchr::memchr3(b',', b'"', b' ', value).unwrap_or(value.len())..])
    })
}

/// Whether nginx's labels, each with a value that holds no quote, run from here to the end.
fn is_whole_context(context: &[u8]) -> bool {
    let labels = [", request: \"", ", subrequest: \"", ", upstream: \"", ", host: \"", ", referrer: \""];
    let skip = |rest, label: &str| Some(split_once(<[u8]>::strip_prefix(rest, label.as_bytes())?, b'"')?.1);
    after_server(context).is_some_and(|rest| {
        rest.starts_with(labels[0].as_bytes())
            && labels.into_iter().fold(rest, |rest, label| skip(rest, label).unwrap_or(rest)).is_empty()
    })
}

/// `[error] 54053#0: *1 message, client: 192.0.2.1, server: example.org, request: "GET / HTTP/1.1"`. Gives the part from
/// the client on.
fn nginx<'a>(level: &[u8], rest: &'a [u8], fields: &mut Fields<'_>) -> Option<&'a [u8]> {
    let (pid, rest) = split_once(rest, b'#').filter(|(pid, _)| is_number(pid))?;
    let (_thread, message) = split_once(rest, b' ')?;
    fields.add("level", level);
    fields.add("pid", pid);
    fields.add("message", message);
    let [start, rival] = if fields.table.edition.has(Change::ClientsInWebErrors) {
        context_starts(message, fields.table.edition)
    } else {
        [None; 2]
    };
    let first = fields.table.nodes.count();
    add_context(&message[start.unwrap_or(0)..], fields);
    if let Some(start) = rival {
        add_context(&message[start..], fields);
        fields.doubt_clients(first);
    }
    Some(&message[start.unwrap_or(message.len())..])
}

fn add_context(message: &[u8], fields: &mut Fields<'_>) {
    let labels = [
        (", client: ", "client_ip"),
        (", server: ", "server"),
        (", request: ", "request"),
        (", host: ", "host"),
    ];
    for (label, name) in labels {
        let Some(start) = memmem::find(message, label.as_bytes()) else { continue };
        let text = &message[start + label.len()..];
        let value = match text.strip_prefix(b"\"") {
            Some(quoted) => split_once(quoted, b'"').map(|(value, _)| value),
            None => Words::of(text).next().map(|word| word.strip_suffix(b",").unwrap_or(word)),
        };
        value.into_iter().for_each(|value| fields.add(name, value));
    }
}
