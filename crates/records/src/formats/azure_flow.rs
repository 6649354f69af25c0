//! A tuple of Azure's flow logs, for virtual networks and for network security groups.

use super::split::{is_number, plain, with_name};
use crate::fields::Fields;
use crate::time;

pub(super) const NAME: &str = "azure-flow";

const OF_NETWORKS: &[&str] = &[
    "timestamp",
    "src_ip",
    "dst_ip",
    "src_port",
    "dst_port",
    "protocol",
    "direction",
    "state",
    "encryption",
    "packets_sent",
    "bytes_sent",
    "packets_received",
    "bytes_received",
];
const OF_GROUPS: &[&str] = &[
    "timestamp",
    "src_ip",
    "dst_ip",
    "src_port",
    "dst_port",
    "protocol",
    "direction",
    "decision",
    "state",
    "packets_sent",
    "bytes_sent",
    "packets_received",
    "bytes_received",
];

pub(super) fn parse(tuple: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    let (time, protocol) = (time::epoch(plain(tuple, b',').next()?)?, plain(tuple, b',').nth(5)?);
    // A group's log has a letter for the protocol.
    let (names, path) = match is_number(protocol) {
        true => (OF_NETWORKS, "flowRecords.flows.flowGroups.flowTuples"),
        false => (OF_GROUPS, "properties.flows.flows.flowTuples"),
    };
    for (position, value) in plain(tuple, b',').enumerate().filter(|(_, value)| !value.is_empty()) {
        with_name(names, position, |name| fields.add(name, value));
    }
    fields.add(path, tuple);
    fields.set_time(Some(time));
    Some(())
}
