//! Ranges of addresses, of which a list gives the first and the last.

use std::cell::LazyCell;
use std::sync::LazyLock;

use foldhash::HashSet;
use regex::Regex;

use super::entry::refang;
use super::hosts::{is_among, network_with_mask, regex};
use crate::text::{Address, Found, Network, any_address, parse_address};

pub(super) static DASHED: LazyLock<Regex> =
    LazyLock::new(|| regex(r"([0-9]+\.){3}[0-9]+ ?[-–] ?([0-9]+\.){3}[0-9]+"));

const SURE_JOINTS: [&str; 7] = ["through", "thru", "until", "...", "..", "~", "～"];
/// These also stand between the two ends of a connection.
const LOOSE_JOINTS: [&str; 13] =
    ["--", "-", "–", "—", "−", "up to", "to", "bis", "à", "hasta", "até", "до", "and"];

/// Which end of a range a title says that its address is.
#[derive(Clone, Copy, PartialEq)]
pub enum End {
    First,
    Last,
}

pub(super) enum Range {
    /// The networks that it is made of.
    Sure(Vec<Network>),
    /// Its text, since it may be just two addresses.
    Perhaps(String),
    /// The networks after its first address, since that is more likely followed by a port or a count.
    Unlikely(Vec<Network>),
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

/// Those with no titles, told by their numbers and by what joins them.
pub(super) fn each_range_in<E>(line: &str, mut visit: impl FnMut(Range) -> Result<(), E>) -> Result<(), E> {
    let text = refang(line);
    let entries = LazyCell::new(|| HashSet::from_iter(DASHED.find_iter(line).map(|it| it.as_str())));
    let range = |first: Found, last: &Found| {
        let joint = text.get(first.span.end..last.span.start)?.trim_matches([' ', '"', '`', '*']);
        let before = text.as_bytes()[..first.span.start].trim_ascii_end();
        let is_said = ["range", "ranges", "range:", "between"]
            .iter()
            .any(|it| before[before.len().saturating_sub(it.len())..].eq_ignore_ascii_case(it.as_bytes()));
        // With no word before it, such as `from`, a pair is hardly a connection.
        let stands_alone = before.len() < 8 && !before.iter().any(u8::is_ascii_alphabetic);
        let perhaps = || {
            let has_inside = between(first.address, last.address, true).is_some();
            has_inside.then(|| Range::Perhaps(text[first.span.start..last.span.end].to_owned()))
        };
        match &*joint.to_ascii_lowercase() {
            // In a sentence it may name a relay.
            "through" if !stands_alone && !is_said && first.address ^ last.address > 255 => perhaps(),
            joint if SURE_JOINTS.contains(&joint) => between(first.address, last.address, true),
            // It is an entry, and is reported as such.
            "-" | "–" if entries.contains(&text[first.span.start..last.span.end]) => None,
            joint if LOOSE_JOINTS.contains(&joint) && (joint != "and" || is_said) => {
                between(first.address, last.address, is_said && joint != "and")
                    .or_else(|| stands_alone.then(perhaps)?)
            }
            "," | ";" | "\t" | "" if is_block(first.address, last.address) => {
                between(first.address, last.address, true)
            }
            _ => None,
        }
    };
    let (mut previous, mut visited) = (None, Ok(()));
    any_address(text.as_bytes(), |found| {
        if !found.is_second_reading() {
            let ending = previous.replace(found.clone()).and_then(|first| range(first, &found));
            let starting = up_to_number(found.address, &text[found.span.end..]);
            visited = ending.into_iter().chain(starting).try_for_each(&mut visit);
        }
        visited.is_err()
    });
    visited
}

/// The text of a range that a narrow column may have broken before or after its joint.
pub(super) fn across_lines(line: &str, next: &str) -> Option<String> {
    fn without_start<'a>(text: &'a str, joint: &str) -> Option<&'a str> {
        text.split_at_checked(joint.len()).filter(|it| it.0.eq_ignore_ascii_case(joint)).map(|it| it.1)
    }
    fn without_end<'a>(text: &'a str, joint: &str) -> Option<&'a str> {
        let parts = text.split_at_checked(text.len().checked_sub(joint.len())?);
        parts.filter(|it| it.1.eq_ignore_ascii_case(joint)).map(|it| it.0)
    }
    SURE_JOINTS.iter().chain(&LOOSE_JOINTS).find_map(|&joint| {
        // On both lines it is a bullet, or an empty cell.
        let ending = without_end(line, joint).filter(|_| without_end(next, joint).is_none());
        let starting = || without_start(next, joint).filter(|_| without_start(line, joint).is_none());
        let (before, after) = ending.map(|it| (it, next)).or_else(|| Some((line, starting()?)))?;
        // At a line's start a sign may be a bullet, or mean "about".
        let may_be_bullet = ending.is_none() && !joint.contains(char::is_alphabetic);
        let counts_something = after.trim().split_once(' ').is_some_and(|it| it.0.parse::<u32>().is_ok());
        if may_be_bullet && counts_something {
            return None;
        }
        let mut words = before.split_whitespace().rev();
        let (first, last) = (words.next()?, after.split_whitespace().next()?);
        // With a dash it would pass for an entry, which is reported elsewhere.
        let (joint, context) = match joint {
            "-" | "–" => ("to", None),
            "~" | "～" if may_be_bullet => ("to", None),
            _ => (joint, words.next()),
        };
        let is_address = |word: &str| word.contains(|c: char| c.is_ascii_digit());
        let context = context.filter(|word| !is_address(word)).unwrap_or_default();
        (is_address(first) && is_address(last)).then(|| format!("{context} {first} {joint} {last}"))
    })
}

/// `10.1.2.3 to 20`, or `10.1.2.0` with a length, a size or a mask beside it.
fn up_to_number(first: Address, after: &str) -> Option<Range> {
    static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
        regex(concat!(
            r#"^(?:(?: [-–—−] ?|[-–—−] | ?[~～—] ?|\.\.| (?:to|up to|through|thru|until) )\.?(?<last>[0-9]{1,3})|"?(?<joint>[,;|\t] ?| +)"?"#,
            r#"(?:(?<mask>[0-9]{1,3}(?:\.[0-9]{1,3}){3}|0x[0-9a-fA-F]{8})|/?(?<number>[0-9]{1,8})))(?:$|[\s,;|")]|\.(?:\s|$))"#,
        ))
    });
    let seen = NUMBER.captures(after).filter(|_| Network::single(first).is_ipv4())?;
    let number = |name| seen.name(name)?.as_str().parse::<Address>().ok();
    if let Some(mask) = seen.name("mask") {
        let network = network_with_mask(&format!("{}/{}", Network::single(first), mask.as_str()))?;
        let is_meant = network.first() == first && network.prefix() >= 96 + 8 && !network.is_single();
        return is_meant.then(|| Range::Sure(vec![network]));
    }
    let last = match (number("last"), number("number")) {
        (Some(last @ ..=255), _) => first & !255 | last,
        (_, Some(length @ 8..=30)) if first as u8 == 0 || length > 24 && first.trailing_zeros() >= 4 => {
            Some(Network::new(first, 96 + length as u8)).filter(|it| it.first() == first)?.last()
        }
        // As the registries publish their blocks.
        (_, Some(size @ 256..)) if &seen["joint"] == "|" && first as u8 == 0 && size % 256 == 0 => {
            first + size - 1
        }
        _ => return None,
    };
    (last > first).then(|| Range::Unlikely(networks(first + 1, last)))
}

/// From a `.0` to a `.255` within one /8, or any other network that is too large to be there by chance.
pub fn is_block(first: Address, last: Address) -> bool {
    let differing = first ^ last;
    let is_network = differing >= 63 && differing & differing.wrapping_add(1) == 0 && first & differing == 0;
    let are_whole_octets = first as u8 == 0 && last as u8 == u8::MAX;
    let single = Network::single(first);
    if single.is_ipv4() { differing < 1 << 24 && (is_network || are_whole_octets) } else { is_network }
}

fn between(first: Address, last: Address, is_sure: bool) -> Option<Range> {
    let (from, to) = (Network::single(first), Network::single(last));
    let has_inside = last.checked_sub(first).is_some_and(|step| step > 1) && from.is_ipv4() == to.is_ipv4();
    let share = |ipv4_bits: u32, ipv6_bits: u32| {
        (first ^ last).leading_zeros() >= if from.is_ipv4() { 96 + ipv4_bits } else { ipv6_bits }
    };
    match () {
        _ if !has_inside => None,
        // Further apart, they may be a relay and its target, or a user's first and last address.
        _ if is_sure && share(8, 32) || is_block(first, last) => Some(Range::Sure(networks(first, last))),
        _ => (is_sure || share(16, 48)).then(|| Range::Perhaps(format!("{from}-{to}"))),
    }
}

/// The fewest that hold just these addresses.
pub fn networks(first: Address, last: Address) -> Vec<Network> {
    let widest = |start: Address| {
        let room = last.checked_sub(start)?.checked_add(1).map_or(128, Address::ilog2);
        Some(Network::new(start, (128 - start.trailing_zeros().min(room)) as u8))
    };
    std::iter::successors(widest(first), |it| widest(it.last().checked_add(1)?)).collect()
}
