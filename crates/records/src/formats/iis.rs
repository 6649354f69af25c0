//! IIS access logs that have lost their `#Fields` line, in the two choices of columns that are usual.

use super::{LineFormat, Needs};
use crate::table::Fields;
use crate::text::split::{is_number, plain, with_name};
use crate::time::{self, Written};

pub(super) const FORMAT: LineFormat = LineFormat { name: "w3c", needs: Needs::At(10, b" "), parse };

const DEFAULT_COLUMNS: &[&str] = &[
    "date",
    "time",
    "s-ip",
    "cs-method",
    "cs-uri-stem",
    "cs-uri-query",
    "s-port",
    "cs-username",
    "c-ip",
    "cs(User-Agent)",
    "cs(Referer)",
    "sc-status",
    "sc-substatus",
    "sc-win32-status",
    "time-taken",
];
const ALL_COLUMNS: &[&str] = &[
    "date",
    "time",
    "s-sitename",
    "s-computername",
    "s-ip",
    "cs-method",
    "cs-uri-stem",
    "cs-uri-query",
    "s-port",
    "cs-username",
    "c-ip",
    "cs-version",
    "cs(User-Agent)",
    "cs(Cookie)",
    "cs(Referer)",
    "cs-host",
    "sc-status",
    "sc-substatus",
    "sc-win32-status",
    "sc-bytes",
    "cs-bytes",
    "time-taken",
];

pub(super) fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let names = match line.get(19..).filter(|_| line[4] == b'-' && line[10] == b' ')? {
        rest if rest.starts_with(b" W3SVC") => ALL_COLUMNS,
        [b' ', b'0'..=b'9' | b':' | b'f', ..] => DEFAULT_COLUMNS,
        _ => return None,
    };
    let mut count = 0;
    for value in plain(line, b' ') {
        let fits = match names.get(count).copied() {
            Some("cs-method") => value.iter().all(u8::is_ascii_uppercase),
            Some("s-port" | "sc-status" | "time-taken") => is_number(value),
            _ => true,
        };
        fits.then(|| with_name(names, count, |name| fields.add(name, value)))?;
        count += 1;
    }
    fields.set_time(Some(Written::Civil(time::scan(line, fields.table.edition)?.0).in_utc()));
    (count >= names.len()).then_some(())
}
