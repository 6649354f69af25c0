//! Amazon S3 server access logs.

use super::{LineFormat, Needs};
use crate::table::Fields;
use crate::text::split::{Words, with_name};
use crate::time;

pub(super) const FORMAT: LineFormat =
    LineFormat { name: "s3-access", needs: Needs::At(OWNER_DIGITS, b" "), parse };

const COLUMNS: &[&str] = &[
    "bucket_owner",
    "bucket",
    "time",
    "remote_ip",
    "requester",
    "request_id",
    "operation",
    "key",
    "request_uri",
    "http_status",
    "error_code",
    "bytes_sent",
    "object_size",
    "total_time",
    "turn_around_time",
    "referer",
    "user_agent",
    "version_id",
    "host_id",
    "signature_version",
    "cipher_suite",
    "authentication_type",
    "host_header",
    "tls_version",
    "access_point_arn",
    "acl_required",
];

/// A line starts with the owner's ID.
const OWNER_DIGITS: usize = 64;

fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    if line.get(OWNER_DIGITS) != Some(&b' ') || !line[..OWNER_DIGITS].iter().all(u8::is_ascii_hexdigit) {
        return None;
    }
    fields.set_time(Some(time::whole(Words::of(line).nth(2)?, fields.table.edition)?));
    for (index, value) in Words::of(line).enumerate() {
        with_name(COLUMNS, index, |name| fields.add(name, value));
    }
    Some(())
}
