//! Neighbouring addresses, of which only the first is written in full: `192.0.2.40/41/42` or `192.0.2.30,31,32`.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::entry::{is_verbatim, refang};
use super::hosts::regex;

/// A single number that is further from the address than this is more likely a port or a count.
const FURTHEST_NEIGHBOUR: u8 = 9;

/// Whether the numbers of every row are just above its address, which ports and counts would not be.
pub(super) fn are_all_neighbours<'a>(mut rows: impl Iterator<Item = &'a str>) -> bool {
    rows.all(|row| {
        let sure = Vec::from_iter(abbreviated_addresses(&refang(row), false).map(|(_, is_sure)| is_sure));
        !sure.is_empty() && !sure.contains(&false)
    })
}

/// Each of them in full, with whether it is surely meant. In a row that commas divide, only numbers that count on are.
pub(super) fn abbreviated_addresses(text: &str, is_row: bool) -> impl Iterator<Item = (String, bool)> {
    static RUN: LazyLock<Regex> = LazyLock::new(|| {
        regex(concat!(
            r"(?-u:\b)(?<network>(?:[0-9]{1,3}\.){3})(?<ends>[0-9]{1,3}",
            r"(?:(?:/\.?[0-9]{1,3}){2,}|(?:(?:[,;] ?|,? (?:and|or) | ?[&+] ?)\.?[0-9]{1,3}|[ /]\.[0-9]{1,3})+))",
            r"(?:$|[\s,;)\]]|\.(?:\s|$))",
        ))
    });
    let is_read = text.contains([',', '/', ';', '&', '+', ' ']) && !is_verbatim(text);
    let addresses = move |run: Captures<'_>| {
        let is_in_url = text[..run.get_match().start()].ends_with(['/', '.', '@']);
        let ends = run["ends"].split(|c: char| !c.is_ascii_digit()).filter(|it| !it.is_empty());
        let ends: Vec<u8> = ends.map(|it| it.parse().ok()).collect::<Option<_>>().filter(|_| !is_in_url)?;
        let longest_step = match (is_row && run["ends"].contains([',', ';']), ends.len()) {
            (true, 2) => 0,
            (true, _) => 1,
            (false, 2) => FURTHEST_NEIGHBOUR,
            (false, _) => u8::MAX,
        };
        let rises = |[from, to]: &[u8; 2]| from < to && to - from <= longest_step;
        let is_sure = run["ends"].matches('.').count() + 1 == ends.len() || ends.array_windows().all(rises);
        let distinct = BTreeSet::from_iter(ends.iter().copied());
        let address = |end: u8| (format!("{}{end}", &run["network"]), is_sure || end == ends[0]);
        Some(Vec::from_iter(distinct.into_iter().map(address)))
    };
    RUN.captures_iter(if is_read { text } else { "" }).filter_map(addresses).flatten()
}
