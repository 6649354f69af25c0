//! The query log of a public zone of Route 53. Its columns have the names that the Resolver's log gives them.

use super::{LineFormat, Needs};
use crate::edition::{Change, ROUTE_53_OUTCOMES};
use crate::table::Fields;
use crate::text::split::{plain, with_name};
use crate::time;

pub(super) const FORMAT: LineFormat = LineFormat { name: "route53", needs: Needs::At(0, b"1"), parse };

const COLUMNS: &[&str] = &[
    "version",
    "query_timestamp",
    "hosted_zone_id",
    "query_name",
    "query_type",
    "rcode",
    "transport",
    "edge_location",
    "srcaddr",
    "edns_client_subnet",
];

/// A space in a name is written as `\040`.
fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    (line.starts_with(b"1.0 ") && fields.table.edition.has(Change::Route53)).then_some(())?;
    let columns = || plain(line.trim_ascii_end(), b' ');
    let (code, transport) = (columns().nth(5)?, columns().nth(6)?);
    let is_outcome = |it: &&str| it.bytes().eq(code.iter().chain(b" ").chain(transport).copied());
    (columns().nth(2)?.starts_with(b"Z") && ROUTE_53_OUTCOMES.iter().any(is_outcome)).then_some(())?;
    fields.set_time(Some(time::whole(columns().nth(1)?, fields.table.edition)?));
    for (index, value) in columns().enumerate().filter(|(_, value)| *value != b"-") {
        with_name(COLUMNS, index, |name| fields.add(name, value));
    }
    Some(())
}
