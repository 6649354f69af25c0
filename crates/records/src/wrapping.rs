//! Tells a shipper's wrapping of a record from an event whose message happens to hold JSON, which may be an intruder's.

use crate::view::View;

/// What Beats, Logstash, Vector and their like put beside a `message`.
const SHIPPERS_KEYS: &str = "time timestamp date ts level host hostname agent elastic_agent ecs input log event data_stream \
    stream container container_id container_name docker kubernetes orchestrator cloud tag tags fields file source source_type";

/// Whether the wrapper holds nothing but a record, perhaps after a time and a level, and nothing beside it is an event's.
pub(crate) fn wraps_a_record(view: View<'_>) -> bool {
    let Some(wrapper) = view.table.wrapper else { return false };
    let (nodes, text) = (view.table.nodes.all(), view.value(wrapper).bytes.trim_ascii());
    let before = text.split(|&byte| byte == b'{').next().unwrap_or_default();
    let mut beside = nodes.iter().enumerate().filter(|(at, node)| node.parent == 0 && *at != wrapper);
    text.ends_with(b"}")
        && before.last().is_none_or(u8::is_ascii_whitespace)
        && !before.iter().any(u8::is_ascii_lowercase)
        && (view.key(&nodes[wrapper]).eq_ignore_ascii_case(b"log")
            || beside.all(|(_, node)| is_a_shippers(view.key(node))))
}

fn is_a_shippers(key: &[u8]) -> bool {
    let is_journalds = !key.iter().any(u8::is_ascii_lowercase);
    let first = key.split(|&byte| byte == b'.').next().unwrap_or_default();
    is_journalds
        || key.starts_with(b"@")
        || SHIPPERS_KEYS.split_whitespace().any(|known| known.as_bytes() == first)
}
