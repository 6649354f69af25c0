//! CloudFront's real-time log, which has no header. This reads the default choice of columns; any other needs `log_format`.

use super::web_client::is_address;
use super::{LineFormat, Needs};
use crate::edition::Change;
use crate::table::Fields;
use crate::text::split::{plain, with_name};
use crate::time;

pub(super) const FORMAT: LineFormat = LineFormat { name: "cloudfront", needs: Needs::At(14, b"\t"), parse };

/// Those after these differ with the date on which the log was set up, and are named by position.
const COLUMNS: [&str; 41] = [
    "timestamp",
    "c-ip",
    "s-ip",
    "time-to-first-byte",
    "sc-status",
    "sc-bytes",
    "cs-method",
    "cs-protocol",
    "cs-host",
    "cs-uri-stem",
    "cs-bytes",
    "x-edge-location",
    "x-edge-request-id",
    "x-host-header",
    "time-taken",
    "cs-protocol-version",
    "c-ip-version",
    "cs-user-agent",
    "cs-referer",
    "cs-cookie",
    "cs-uri-query",
    "x-edge-response-result-type",
    "x-forwarded-for",
    "ssl-protocol",
    "ssl-cipher",
    "x-edge-result-type",
    "fle-encrypted-fields",
    "fle-status",
    "sc-content-type",
    "sc-content-len",
    "sc-range-start",
    "sc-range-end",
    "c-port",
    "x-edge-detailed-result-type",
    "c-country",
    "cs-accept-encoding",
    "cs-accept",
    "cache-behavior-path-pattern",
    "cs-headers",
    "cs-header-names",
    "cs-headers-count",
];
/// Older logs lack this column.
const SERVER: usize = 2;
const IP_VERSION: usize = 16;

fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    if line.get("1772359620.123".len()) != Some(&b'\t')
        || fields.table.edition.lacks(Change::CloudFrontRealTime)
    {
        return None;
    }
    let mut values = plain(line, b'\t');
    let (time, client) = (time::epoch(values.next()?)?, values.next()?);
    let is_ip_version_at = |position| matches!(plain(line, b'\t').nth(position), Some(b"IPv4" | b"IPv6"));
    let lacks_server = is_ip_version_at(IP_VERSION - 1);
    if !is_address(client) || !(lacks_server || is_ip_version_at(IP_VERSION)) {
        return None;
    }
    for (position, value) in plain(line, b'\t').enumerate() {
        match COLUMNS.get(position + usize::from(lacks_server && position >= SERVER)) {
            Some(name) => fields.add(name, value),
            None => with_name(&[""], position, |name| fields.add(name, value)),
        }
    }
    fields.set_time(Some(time));
    Some(())
}
