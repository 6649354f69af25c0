//! Finding IP addresses in text.

use std::net::Ipv6Addr;
use std::ops::Range;

use super::landmarks::{Landmark, for_each_landmark};
use super::network::{Address, IPV4_BASE};
use super::{word_at, word_before};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    pub address: Address,
    pub span: Range<usize>,
}

/// Reports every address in the text, some perhaps twice. None is adjoined by a letter or digit.
///
/// IPv4 is every window of four dotted decimal octets, so `10.1.2.3.443` holds 10.1.2.3. IPv6 is a whole run
/// of hex groups and colons, less a port if it is no address with it, so `::1:2` does not hold `::1`. A run that
/// ends in dotted octets is read both as one address and as an IPv6 address joined to an IPv4 address.
#[inline]
pub fn find_addresses(bytes: &[u8], mut report: impl FnMut(Found)) {
    let mut examined_to = 0;
    for_each_landmark(bytes, |landmark, at| match landmark {
        Landmark::ThirdDot => ipv4_around(bytes, at).into_iter().for_each(&mut report),
        Landmark::Colon if at >= examined_to => {
            let (run, tail) = colon_run(bytes, at);
            examined_to = run.end;
            let whole = ipv6_in(bytes, run.clone());
            let is_mapped = whole.as_ref().is_some_and(|found| found.address >> 32 == IPV4_BASE >> 32);
            whole.into_iter().for_each(&mut report);
            if let Some(tail) = tail.filter(|_| !is_mapped) {
                ipv6_before_ipv4(bytes, run.start, tail).for_each(&mut report);
            }
        }
        Landmark::Colon => {}
    });
}

/// The address that the whole text spells.
pub fn parse_address(text: &[u8]) -> Option<Address> {
    match ipv4_at(text, 0) {
        Some((bits, end)) if end == text.len() => Some(IPV4_BASE | Address::from(bits)),
        _ => parse_ipv6(text),
    }
}

fn parse_ipv6(text: &[u8]) -> Option<Address> {
    str::from_utf8(text).ok()?.parse().ok().map(Ipv6Addr::to_bits)
}

#[inline]
fn ipv4_around(bytes: &[u8], third_dot: usize) -> Option<Found> {
    let (mut bits, end) = octet_at(bytes, third_dot + 1)?;
    let mut start = third_dot + 1;
    for shift in [8, 16, 24] {
        let octet;
        (octet, start) = octet_before(bytes, start.checked_sub(1)?)?;
        bits |= octet << shift;
        if shift < 24 && start.checked_sub(1).map(|dot| bytes[dot]) != Some(b'.') {
            return None;
        }
    }
    (!word_before(bytes, start) && !word_at(bytes, end))
        .then(|| Found { address: IPV4_BASE | Address::from(bits), span: start..end })
}

/// The bits of the four octets at `at`, and where they end.
fn ipv4_at(bytes: &[u8], at: usize) -> Option<(u32, usize)> {
    let (mut bits, mut end) = octet_at(bytes, at)?;
    for _ in 0..3 {
        let octet;
        (octet, end) = octet_at(bytes, end + 1).filter(|_| bytes[end] == b'.')?;
        bits = bits << 8 | octet;
    }
    Some((bits, end))
}

#[inline(always)]
fn digit_at(bytes: &[u8], at: usize) -> Option<u32> {
    bytes.get(at).filter(|byte| byte.is_ascii_digit()).map(|byte| u32::from(byte - b'0'))
}

/// Up to three digits from `at`, and where they end.
#[inline(always)]
fn octet_at(bytes: &[u8], at: usize) -> Option<(u32, usize)> {
    let first = digit_at(bytes, at)?;
    let Some(second) = digit_at(bytes, at + 1) else { return Some((first, at + 1)) };
    let Some(third) = digit_at(bytes, at + 2) else { return Some((first * 10 + second, at + 2)) };
    let value = first * 100 + second * 10 + third;
    (value <= 255).then_some((value, at + 3))
}

/// Up to three digits that end at `end`, and where they start.
#[inline(always)]
fn octet_before(bytes: &[u8], end: usize) -> Option<(u32, usize)> {
    let back = |places: usize| digit_at(bytes, end.wrapping_sub(places));
    let ones = back(1)?;
    let Some(tens) = back(2) else { return Some((ones, end - 1)) };
    let Some(hundreds) = back(3) else { return Some((tens * 10 + ones, end - 2)) };
    let value = hundreds * 100 + tens * 10 + ones;
    (value <= 255).then_some((value, end - 3))
}

/// The colons and whole hex groups around the colon at `at`, with a dotted tail if there is one, and where
/// that tail starts.
fn colon_run(bytes: &[u8], at: usize) -> (Range<usize>, Option<usize>) {
    let mut start = at;
    while start > 0 {
        let group = bytes[..start].iter().rev().take(4).take_while(|byte| byte.is_ascii_hexdigit()).count();
        if bytes[start - 1] == b':' {
            start -= 1;
        } else if group > 0 && !word_before(bytes, start - group) && !ends_ipv4(bytes, start - group) {
            start -= group;
        } else {
            break;
        }
    }
    let mut end = at;
    while end < bytes.len() {
        let group = bytes[end..].iter().take(4).take_while(|byte| byte.is_ascii_hexdigit()).count();
        if bytes[end] == b':' {
            end += 1;
        } else if let Some((_, tail_end)) = ipv4_at(bytes, end).filter(|&(_, end)| !word_at(bytes, end)) {
            return (start..tail_end, Some(end));
        } else if group > 0 && !word_at(bytes, end + group) {
            end += group;
        } else {
            break;
        }
    }
    (start..end, None)
}

/// The colon before `tail` may join two addresses. So may the tail's first dot, if four more octets follow it.
#[cold]
fn ipv6_before_ipv4(bytes: &[u8], start: usize, tail: usize) -> impl Iterator<Item = Found> {
    let has_ipv4_after = |&dot: &usize| ipv4_at(bytes, dot + 1).is_some_and(|(_, end)| !word_at(bytes, end));
    let joining_dot = octet_at(bytes, tail).map(|(_, dot)| dot).filter(has_ipv4_after);
    [tail].into_iter().chain(joining_dot).filter_map(move |end| ipv6_in(bytes, start..end))
}

/// Whether the group at `at` is the last octet of an IPv4 address, as in `10.1.2.3:2001:db8::1`.
fn ends_ipv4(bytes: &[u8], at: usize) -> bool {
    at > 0 && bytes[at - 1] == b'.' && ipv4_around(bytes, at - 1).is_some()
}

fn ipv6_in(bytes: &[u8], run: Range<usize>) -> Option<Found> {
    let Range { mut start, mut end } = run;
    // A lone colon at either end is punctuation, as in `src:2001:db8::1: refused` and `src:::1`.
    if matches!(bytes[start..end], [b':', b':', b':', ..]) || !bytes[start..end].starts_with(b"::") {
        start += usize::from(bytes[start] == b':');
    }
    if matches!(bytes[start..end], [.., b':', b':', b':']) || !bytes[start..end].ends_with(b"::") {
        end -= usize::from(end > start && bytes[end - 1] == b':');
    }
    if word_before(bytes, start) {
        return None;
    }
    let found = |end: usize| {
        let address = (!word_at(bytes, end)).then(|| parse_ipv6(&bytes[start..end]))??;
        Some(Found { address, span: start..end })
    };
    found(end).or_else(|| {
        let port = bytes[start..end].iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
        (port > 0 && end - port > start && bytes[end - port - 1] == b':').then(|| found(end - port - 1))?
    })
}
