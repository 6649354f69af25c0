//! Ranges of addresses, of which a list gives the first and the last.

use std::cell::LazyCell;
use std::sync::LazyLock;

use foldhash::HashSet;
use regex::Regex;

use super::entry::refang;
use super::hosts::{is_among, regex};
use crate::text::{Address, Found, Network, find_addresses, parse_address};

pub(super) static DASHED: LazyLock<Regex> =
    LazyLock::new(|| regex(r"([0-9]+\.){3}[0-9]+ ?[-–] ?([0-9]+\.){3}[0-9]+"));

/// Which end of a range a title says that its address is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum End {
    First,
    Last,
}

/// The networks that it is made of. If it may be just two addresses, its text instead.
pub(super) enum Range {
    Sure(Vec<Network>),
    Perhaps(String),
}

impl End {
    /// Of `start_ip`, `EndAddress`, `range from` and the like, with whether that is sure: traffic goes from and to too.
    pub fn of(title: &str) -> Option<(Self, bool)> {
        static FILLERS: LazyLock<Regex> =
            LazyLock::new(|| regex(r"ip(v[46])?|addr(ess)?|range|net(work|block)?|block|[^a-z]"));
        let title = title.get(..title.len().min(40))?.to_ascii_lowercase();
        let word = FILLERS.replace_all(&title, "");
        let is_sure = !is_among("from to", &word) || title.contains("range");
        [
            ("start starting begin first low lower min from", Self::First),
            ("end ending stop last high upper max to", Self::Last),
        ]
        .into_iter()
        .find(|(words, _)| is_among(words, &word))
        .map(|(_, end)| (end, is_sure))
    }
}

/// Finds the range among the cells of a row, or the members of an object.
#[derive(Default)]
pub(super) struct Ends([Option<(Address, bool)>; 2]);

impl Ends {
    /// Gives the range that this cell completes.
    pub fn with(&mut self, (end, is_sure): (End, bool), cell: &str) -> Option<Range> {
        self.0[end as usize] = Some((parse_address(refang(cell.trim()).as_bytes())?, is_sure));
        let [(first, is_first_sure), (last, is_last_sure)] = [self.0[0]?, self.0[1]?];
        self.0 = [None; 2];
        between(first, last, is_first_sure && is_last_sure)
    }
}

/// Those of neighbouring addresses with no titles, told by what joins them or by their numbers.
pub(super) fn ranges_in(line: &str) -> Vec<Range> {
    let (text, mut found) = (refang(line), Vec::<Found>::new());
    find_addresses(text.as_bytes(), |it| found.extend((!it.has_short_port).then_some(it)));
    let entries = LazyCell::new(|| HashSet::from_iter(DASHED.find_iter(line).map(|it| it.as_str())));
    let range = |[first, last]: &[Found; 2]| {
        let joint = text.get(first.span.end..last.span.start)?.trim_matches([' ', '"', '`', '*']);
        let before = text.as_bytes()[..first.span.start].trim_ascii_end();
        let is_said = ["range", "ranges", "range:", "between"]
            .iter()
            .any(|it| before[before.len().saturating_sub(it.len())..].eq_ignore_ascii_case(it.as_bytes()));
        match &*joint.to_ascii_lowercase() {
            "through" | "thru" | "until" | ".." | "..." | "~" | "～" => {
                between(first.address, last.address, true)
            }
            // It is an entry, and is reported as such.
            "-" | "–" if entries.contains(&text[first.span.start..last.span.end]) => None,
            "-" | "–" | "—" | "−" | "--" | "to" | "up to" | "and" if joint != "and" || is_said => {
                between(first.address, last.address, is_said && joint != "and")
            }
            "," | ";" | "\t" | "" if is_block(first.address, last.address) => {
                between(first.address, last.address, true)
            }
            _ => None,
        }
    };
    found.array_windows().filter_map(range).collect()
}

/// From a `.0` to a `.255` within one /8, or any other network that is too large to be there by chance.
fn is_block(first: Address, last: Address) -> bool {
    let differing = first ^ last;
    let is_network = differing >= 63 && differing & differing.wrapping_add(1) == 0 && first & differing == 0;
    let are_whole_octets = first as u8 == 0 && last as u8 == u8::MAX;
    let single = Network::single(first);
    if single.is_ipv4() { differing < 1 << 24 && (is_network || are_whole_octets) } else { is_network }
}

fn between(first: Address, last: Address, is_sure: bool) -> Option<Range> {
    let (from, to) = (Network::single(first), Network::single(last));
    let has_inside = last.checked_sub(first).is_some_and(|step| step > 1) && from.is_ipv4() == to.is_ipv4();
    let are_near = (first ^ last) >> if from.is_ipv4() { 16 } else { 80 } == 0;
    match () {
        _ if !has_inside => None,
        _ if is_sure || is_block(first, last) => Some(Range::Sure(networks(first, last))),
        _ => are_near.then(|| Range::Perhaps(format!("{from}-{to}"))),
    }
}

/// The fewest that hold just these addresses.
fn networks(first: Address, last: Address) -> Vec<Network> {
    let widest = |start: Address| {
        let fits = |network: &Network| network.first() == start && network.last() <= last;
        (0..=128).map(|prefix| Network::new(start, prefix)).find(fits)
    };
    std::iter::successors(widest(first), |it| widest(it.last().checked_add(1)?)).collect()
}
