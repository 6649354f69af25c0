//! A tuple of Azure's flow logs, for virtual networks and for network security groups.

use serde::{Deserialize, Serialize};

use super::SharedMembers;
use crate::table::Fields;
use crate::text::split::{is_number, plain, with_name};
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

/// The objects and lists that framing is inside.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FlowNesting {
    pub levels: Vec<FlowLevel>,
    pub members: SharedMembers,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FlowLevel {
    pub is_list: bool,
    /// Empty for an element of a list.
    pub key: Vec<u8>,
    pub members_outside: usize,
    /// A level inside it has ended.
    pub is_past_list: bool,
}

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
