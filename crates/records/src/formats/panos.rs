//! Palo Alto Networks firewalls: comma-separated, with no header, usually carried by syslog.

use super::{LineFormat, Needs, syslog};
use crate::table::Fields;
use crate::text::split::{Quoting, cells, find_near, with_name};
use crate::time;

pub(super) const FORMAT: LineFormat = LineFormat { name: "panos", needs: Needs::Nothing, parse };

const PREFIX_BYTES_MAX: usize = 160;

// Each list takes up where the one before it ends. Columns that the vendor reserves have no name.
const COMMON: &[&str] = &["", "receive_time", "serial", "type", "subtype", "", "time_generated"];
const SESSION: &[&str] = &[
    "src",
    "dst",
    "natsrc",
    "natdst",
    "rule",
    "srcuser",
    "dstuser",
    "app",
    "vsys",
    "from",
    "to",
    "inbound_if",
    "outbound_if",
    "logset",
    "",
    "sessionid",
    "repeatcnt",
    "sport",
    "dport",
    "natsport",
    "natdport",
    "flags",
    "proto",
    "action",
];
const TRAFFIC: &[&str] = &[
    "bytes",
    "bytes_sent",
    "bytes_received",
    "packets",
    "start",
    "elapsed",
    "category",
    "",
    "seqno",
    "actionflags",
    "srcloc",
    "dstloc",
    "",
    "pkts_sent",
    "pkts_received",
    "session_end_reason",
    "",
    "",
    "",
    "",
    "vsys_name",
    "device_name",
    "action_source",
];
const THREAT: &[&str] = &[
    "misc",
    "threatid",
    "category",
    "severity",
    "direction",
    "seqno",
    "actionflags",
    "srcloc",
    "dstloc",
    "",
    "contenttype",
    "pcap_id",
    "filedigest",
    "cloud",
    "url_idx",
    "user_agent",
    "filetype",
    "xff",
    "referer",
    "sender",
    "subject",
    "recipient",
    "reportid",
];
const SYSTEM: &[&str] =
    &["vsys", "eventid", "object", "", "", "module", "severity", "description", "seqno", "actionflags"];
const CONFIG: &[&str] = &["host", "vsys", "cmd", "admin", "client", "result", "path"];
const CORRELATION: &[&str] = &[
    "src",
    "srcuser",
    "vsys",
    "category",
    "severity",
    "",
    "",
    "",
    "",
    "vsys_name",
    "device_name",
    "vsys_id",
    "objectname",
    "object_id",
    "evidence",
];
const HIP_MATCH: &[&str] =
    &["srcuser", "vsys", "machinename", "os", "src", "matchname", "repeatcnt", "matchtype"];
const GLOBAL_PROTECT: &[&str] = &[
    "vsys",
    "eventid",
    "stage",
    "auth_method",
    "tunnel_type",
    "srcuser",
    "srcregion",
    "machinename",
    "public_ip",
    "public_ipv6",
    "private_ip",
    "private_ipv6",
    "hostid",
    "serialnumber",
    "client_ver",
    "client_os",
    "client_os_ver",
    "repeatcnt",
    "reason",
    "error",
    "description",
    "status",
];

fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let comma = find_near(b',', &line[..line.len().min(PREFIX_BYTES_MAX)])?;
    if !matches!(line[comma + 1..], [_, _, _, _, b'/', _, _, b'/', _, _, b' ', ..]) {
        return None;
    }
    let start =
        line[..comma].iter().rposition(|byte| matches!(byte, b' ' | b'>')).map_or(0, |before| before + 1);
    let cells = cells(&line[start..], b',', Quoting::Strict);
    let particular: [&[&str]; 2] = match cells.clone().nth(3)?.bytes {
        b"TRAFFIC" => [SESSION, TRAFFIC],
        b"THREAT" => [SESSION, THREAT],
        b"SYSTEM" => [SYSTEM, &[]],
        b"CONFIG" => [CONFIG, &[]],
        b"CORRELATION" => [CORRELATION, &[]],
        b"HIPMATCH" | b"HIP-MATCH" => [HIP_MATCH, &[]],
        b"GLOBALPROTECT" => [GLOBAL_PROTECT, &[]],
        b"USERID" | b"AUTHENTICATION" | b"DECRYPTION" | b"IPTAG" | b"GTP" | b"SCTP" => [&[], &[]],
        _ => return None,
    };
    syslog::add_prefix(&line[..start], fields)?;
    let mut names = COMMON.iter().chain(particular.into_iter().flatten());
    for (index, cell) in cells.enumerate() {
        match names.next().copied() {
            None | Some("") if cell.bytes.is_empty() => {}
            None | Some("") => with_name(&[""], index, |name| cell.add_to(fields, name)),
            Some(name) => {
                if matches!(name, "receive_time" | "time_generated") {
                    fields.set_time(time::whole(cell.bytes, fields.table.edition));
                }
                cell.add_to(fields, name.as_bytes());
            }
        }
    }
    Some(())
}
