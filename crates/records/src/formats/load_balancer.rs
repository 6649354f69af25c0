//! Access logs of AWS's application, network and classic load balancers.

use std::sync::LazyLock;

use memchr::memmem::Finder;

use super::{LineFormat, Needs};
use crate::edition::Change;
use crate::table::Fields;
use crate::text::split::{Request, Words, is_number, request_parts, split_once, with_name};
use crate::time::{self, Written};

pub(super) const APPLICATION: LineFormat =
    LineFormat { name: "alb", needs: Needs::At(0, b"hgw"), parse: parse_application };
pub(super) const NETWORK: LineFormat =
    LineFormat { name: "nlb", needs: Needs::At(0, b"t"), parse: parse_network };
pub(super) const CLASSIC: LineFormat =
    LineFormat { name: "elb", needs: Needs::At(26, b"Z"), parse: parse_classic };

const APPLICATION_COLUMNS: &[&str] = &[
    "type",
    "time",
    "elb",
    "client",
    "target",
    "request_processing_time",
    "target_processing_time",
    "response_processing_time",
    "elb_status_code",
    "target_status_code",
    "received_bytes",
    "sent_bytes",
    "request",
    "user_agent",
    "ssl_cipher",
    "ssl_protocol",
    "target_group_arn",
    "trace_id",
    "domain_name",
    "chosen_cert_arn",
    "matched_rule_priority",
    "request_creation_time",
    "actions_executed",
    "redirect_url",
    "error_reason",
    "target_port_list",
    "target_status_code_list",
    "classification",
    "classification_reason",
    "conn_trace_id",
];
const NETWORK_COLUMNS: &[&str] = &[
    "type",
    "version",
    "time",
    "elb",
    "listener",
    "client",
    "destination",
    "connection_time",
    "tls_handshake_time",
    "received_bytes",
    "sent_bytes",
    "incoming_tls_alert",
    "chosen_cert_arn",
    "chosen_cert_serial",
    "tls_cipher",
    "tls_protocol_version",
    "tls_named_group",
    "domain_name",
    "alpn_fe_protocol",
    "alpn_be_protocol",
    "alpn_client_preference_list",
    "tls_connection_creation_time",
];
const CLASSIC_COLUMNS: &[&str] = &[
    "time",
    "elb",
    "client",
    "target",
    "request_processing_time",
    "target_processing_time",
    "response_processing_time",
    "elb_status_code",
    "target_status_code",
    "received_bytes",
    "sent_bytes",
    "request",
    "user_agent",
    "ssl_cipher",
    "ssl_protocol",
];

#[inline]
fn is_application(line: &[u8]) -> bool {
    matches!(line.first(), Some(b'h' | b'g' | b'w'))
        && matches!(split_once(line, b' '), Some((b"http" | b"https" | b"h2" | b"grpcs" | b"ws" | b"wss", _)))
}

#[inline]
fn is_network(line: &[u8]) -> bool {
    line.starts_with(b"tls 2.0 ") || line.starts_with(b"tls 1.0 ")
}

fn has_bare_ipv6(endpoint: &[u8]) -> bool {
    endpoint.first().is_some_and(|&byte| byte.is_ascii_hexdigit() || byte == b':')
        && endpoint.iter().all(|&byte| byte.is_ascii_hexdigit() || byte == b':')
        && endpoint.iter().filter(|&&byte| byte == b':').count() > 2
}

/// `2001:db8::1:443` reads as another address, so the one that is meant must be added to the text.
#[inline]
pub(super) fn may_split_ipv6(line: &[u8]) -> bool {
    (is_application(line) || is_network(line)) && Words::of(line).take(7).any(has_bare_ipv6)
}

/// Whether the record may carry such a line, by the start of a balancer's name.
#[inline]
pub(super) fn may_be_carried(record: &[u8]) -> bool {
    static NAMES: LazyLock<[Finder<'_>; 2]> = LazyLock::new(|| [" app/", " net/"].map(Finder::new));
    NAMES.iter().any(|name| name.find(record).is_some())
}

fn is_foreseen(fields: &Fields<'_>) -> bool {
    fields.is_whole_record()
        || fields.table.edition.has(Change::NestedTextOfAnyFormat) && may_be_carried(fields.raw)
}

fn parse_application(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    is_application(line).then(|| add(APPLICATION_COLUMNS, line, fields))?
}

fn parse_network(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    is_network(line).then(|| add(NETWORK_COLUMNS, line, fields))?
}

fn parse_classic(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    line.get(26..28).filter(|end_of_time| end_of_time == b"Z ")?;
    let mut words = Words::of(line);
    let has_port = words.nth(2)?.rsplit(|&byte| byte == b':').next().is_some_and(is_number);
    let has_duration = str::from_utf8(words.nth(1)?).is_ok_and(|word| word.parse::<f32>().is_ok());
    (has_port && has_duration && words.count() >= 7).then(|| add(CLASSIC_COLUMNS, line, fields))?
}

fn add(names: &[&str], line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let mut time = None;
    for (index, value) in Words::of(line).enumerate() {
        with_name(names, index, |name| fields.add(name, value));
        match names.get(index).copied() {
            Some("time") => time = Some(time::whole(value, fields.table.edition)?),
            Some("client") => add_endpoint(fields, line, ["client_ip", "client_port"], value),
            Some("target") => add_endpoint(fields, line, ["target_ip", "target_port"], value),
            Some("destination") => add_endpoint(fields, line, ["destination_ip", "destination_port"], value),
            Some("request") => add_request(fields, value),
            _ => {}
        }
    }
    fields.set_time(Some(Written::in_utc(time?)));
    Some(())
}

fn add_endpoint(fields: &mut Fields<'_>, line: &[u8], [address_name, port_name]: [&str; 2], endpoint: &[u8]) {
    let Some(colon) = endpoint.iter().rposition(|&byte| byte == b':') else { return };
    match &endpoint[..colon] {
        [b'[', address @ .., b']'] => fields.add(address_name, address),
        address if !address.contains(&b':') => fields.add(address_name, address),
        address if has_bare_ipv6(endpoint) && may_split_ipv6(line) && is_foreseen(fields) => {
            fields.add_decoded(address_name, |out| out.extend_from_slice(address));
        }
        _ => return,
    }
    fields.add(port_name, &endpoint[colon + 1..]);
}

fn add_request(fields: &mut Fields<'_>, request: &[u8]) {
    let Some(Request { method, target, protocol }) = request_parts(request) else { return };
    fields.add("request_verb", method);
    fields.add("request_url", target);
    protocol.into_iter().for_each(|protocol| fields.add("request_proto", protocol));
}
