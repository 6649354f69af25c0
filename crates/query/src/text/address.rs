//! Finding IP addresses in text.

use std::net::Ipv6Addr;
use std::ops::Range;

use spoor_records::Record;

use super::landmarks::{Landmark, any_landmark};
use super::{word_at, word_before};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    pub address: Address,
    pub span: Range<usize>,
    /// It is another reading of a longer address, as `2001:db8::1` is of `2001:db8::1:443`.
    pub has_short_port: bool,
    /// It leaves out the first group of its run, which ends a name as in `inside_2:2001:db8::1`.
    pub follows_a_name: bool,
}

impl Found {
    /// The index of a block that an earlier release read has no key for an address before a short port, or after a name.
    #[inline]
    pub(crate) fn counts_in(&self, record: &Record<'_>) -> bool {
        (!self.has_short_port || record.is_read_as_today())
            && (!self.follows_a_name || record.has_addresses_after_names())
    }

    pub(crate) fn is_second_reading(&self) -> bool {
        self.has_short_port || self.follows_a_name
    }
}

/// Reports every address in the text, some perhaps twice. None is adjoined by a letter or digit.
///
/// IPv4 is every window of four dotted decimal octets, so `10.1.2.3.443` holds 10.1.2.3. IPv6 is a whole run
/// of hex groups and colons, less a port if it is no address with it. If it is one with and without a port of two to four
/// digits, it holds both. A run that ends in dotted octets is read both as one address and as an IPv6 address joined to an
/// IPv4 address.
#[inline]
pub fn find_addresses(bytes: &[u8], mut report: impl FnMut(Found)) {
    any_address(bytes, |found| {
        report(found);
        false
    });
}

/// Also gives `stray` the last dot of each `.51.100.` that is not the middle of an IPv4 address, and perhaps others.
#[inline]
pub fn find_addresses_and_strays(bytes: &[u8], mut report: impl FnMut(Found), stray: impl FnMut(usize)) {
    let passes = |found| {
        report(found);
        false
    };
    any_address_or_else(bytes, passes, stray);
}

/// The addresses that each run of hex digits and colons holds once its last part is cut off, as a port would be.
pub(crate) fn find_addresses_before_ports(bytes: &[u8], mut report: impl FnMut(Address, usize)) {
    let (in_run, mut end) = (|byte: &&u8| byte.is_ascii_hexdigit() || **byte == b':', 0);
    any_landmark(bytes, |landmark, at| {
        if landmark == Landmark::Colon && at >= end {
            let start = at - bytes[..at].iter().rev().take_while(in_run).count();
            end = at + bytes[at..].iter().take_while(in_run).count();
            let port = bytes[start..end].iter().rposition(|&byte| byte == b':').unwrap_or(0);
            find_addresses(&bytes[start..start + port], |found| report(found.address, start));
        }
        false
    });
}

/// Whether any that [`find_addresses`] would report passes the test.
#[inline]
pub fn any_address(bytes: &[u8], passes: impl FnMut(Found) -> bool) -> bool {
    any_address_or_else(bytes, passes, |_| {})
}

#[inline(always)]
fn any_address_or_else(
    bytes: &[u8],
    mut passes: impl FnMut(Found) -> bool,
    mut no_ipv4: impl FnMut(usize),
) -> bool {
    let mut examined_to = 0;
    any_landmark(bytes, |landmark, at| match landmark {
        Landmark::ThirdDot => ipv4_around(bytes, at).map(&mut passes).unwrap_or_else(|| {
            no_ipv4(at);
            false
        }),
        Landmark::Colon if at >= examined_to => {
            let (run, tail) = colon_run(bytes, at);
            examined_to = run.end;
            let whole = ipv6_in(bytes, run.clone());
            let is_mapped = whole.as_ref().is_some_and(|found| found.address >> 32 == IPV4_BASE >> 32);
            let mut passes_either_way = |found: Found| {
                let shorter = without_short_port(bytes, &found);
                passes(found) || shorter.is_some_and(&mut passes)
            };
            whole.is_some_and(&mut passes_either_way)
                || ipv6_after_name(bytes, run.clone()).is_some_and(&mut passes_either_way)
                || tail.is_some_and(|tail| {
                    !is_mapped && ipv6_before_ipv4(bytes, run.start, tail).any(&mut passes_either_way)
                })
        }
        Landmark::Colon => false,
    })
}

/// The address that the whole text spells. An IPv6 address may have a zone, as in `fe80::1%eth0`, which is no part of it.
pub fn parse_address(text: &[u8]) -> Option<Address> {
    match ipv4_at(text, 0) {
        Some((bits, end)) if end == text.len() => Some(IPV4_BASE | Address::from(bits)),
        _ => parse_ipv6(without_zone(text)),
    }
}

/// The address in a text that is just that with brackets, a port or both. tcpdump parts a port by a dot, and BIND by `#`.
pub(crate) fn host_of_endpoint(text: &[u8], counts: impl Fn(&Found) -> bool) -> Option<&[u8]> {
    let digits = text.iter().rev().take(5).take_while(|byte| byte.is_ascii_digit()).count();
    let host = match &text[..text.len() - digits] {
        [b'[', host @ .., b']'] if digits == 0 => host,
        [b'[', host @ .., b']', b':' | b'.' | b'#'] | [host @ .., b':' | b'.' | b'#'] if digits > 0 => host,
        _ => return None,
    };
    // The index has keys only for what is found in free text.
    let address = parse_address(host)?;
    any_address(text, |found| found.address == address && counts(&found)).then_some(host)
}

/// The `10.1.2.3` of a text that is just `::ffff:10.1.2.3`, which is how a socket of both families names an IPv4 peer.
pub(crate) fn dotted_end_of_mapped(text: &[u8]) -> Option<&[u8]> {
    let end = &text[memchr::memrchr(b':', text)? + 1..];
    (parse_address(end)? == parse_address(text)?).then_some(end)
}

fn without_zone(text: &[u8]) -> &[u8] {
    let in_zone = |byte: &&u8| byte.is_ascii_alphanumeric() || !byte.is_ascii() || b"._-~{}".contains(byte);
    let zone = text.iter().rev().take_while(in_zone).count();
    text[..text.len() - zone].strip_suffix(b"%").filter(|_| zone > 0).unwrap_or(text)
}

/// The standard parser tries for an IPv4 address at every group, so it gets only those that may end in one.
fn parse_ipv6(text: &[u8]) -> Option<Address> {
    // The groups since the start or the `::`, and those before that, already in their places.
    let (mut bits, mut groups, mut before_gap, mut rest) = (0, 0, None, text);
    while !rest.is_empty() {
        if let [b':', b':', after @ ..] = rest
            && before_gap.is_none()
        {
            (before_gap, bits, rest) = (Some(Address::unbounded_shl(bits, 128 - 16 * groups)), 0, after);
            if rest.is_empty() {
                break;
            }
        } else if groups > 0 {
            rest = rest.strip_prefix(b":")?;
        }
        let digits = rest.iter().take(4).map(|&byte| HEX_VALUES[usize::from(byte)]).take_while(|&it| it < 16);
        let (length, group) =
            digits.fold((0, 0u32), |(length, sum), digit| (length + 1, sum << 4 | u32::from(digit)));
        if length == 0 || groups == 8 {
            return None;
        }
        (bits, groups, rest) = (bits << 16 | Address::from(group), groups + 1, &rest[length..]);
        if rest.starts_with(b".") {
            return str::from_utf8(text).ok()?.parse().ok().map(Ipv6Addr::to_bits);
        }
    }
    (before_gap.is_some() == (groups < 8)).then(|| before_gap.unwrap_or(0) | bits)
}

/// 16 for a byte that is no hex digit. Digits and letters alternate by chance, so a branch would be a guess.
static HEX_VALUES: [u8; 256] = {
    let (mut values, mut byte) = ([16; 256], 0);
    while byte < 128 {
        if let Some(value) = (byte as u8 as char).to_digit(16) {
            values[byte] = value as u8;
        }
        byte += 1;
    }
    values
};

#[inline(always)]
fn is_hex(byte: &&u8) -> bool {
    HEX_VALUES[usize::from(**byte)] < 16
}

#[inline(always)]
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
    (!word_before(bytes, start) && !word_at(bytes, end)).then(|| Found {
        address: IPV4_BASE | Address::from(bits),
        span: start..end,
        has_short_port: false,
        follows_a_name: false,
    })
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

/// The top bit of each byte that is no digit.
#[inline(always)]
fn other_than_digits(values: u32) -> u32 {
    (((values & 0x7f7f_7f7f) + 0x7676_7676) | values) & 0x8080_8080
}

/// The bytes at `at` and the two after it, less `0` each and the first lowest. Those outside the text are no digits.
#[inline(always)]
fn three_at(bytes: &[u8], at: usize) -> u32 {
    let four = match bytes.get(at..).and_then(<[u8]>::first_chunk) {
        Some(&four) => four,
        None => std::array::from_fn(|offset| bytes.get(at.wrapping_add(offset)).copied().unwrap_or(0)),
    };
    (u32::from_le_bytes(four) ^ 0x30_3030) & 0xff_ffff
}

/// Of the hundreds, tens and ones in the low bytes. Octets have any length, so none of this branches on it.
#[inline(always)]
fn octet(digits: u32, length: u32) -> Option<u32> {
    let value = (digits & 0xff) * 100 + (digits >> 8 & 0xff) * 10 + (digits >> 16 & 0xff);
    ((length > 0) & (value <= 255)).then_some(value)
}

/// Up to three digits from `at`, and where they end.
#[inline(always)]
fn octet_at(bytes: &[u8], at: usize) -> Option<(u32, usize)> {
    let three = three_at(bytes, at);
    let length = (other_than_digits(three) | 1 << 24).trailing_zeros() / 8;
    Some((octet(three << (24 - 8 * length), length)?, at + length as usize))
}

/// Up to three digits that end at `end`, and where they start.
#[inline(always)]
fn octet_before(bytes: &[u8], end: usize) -> Option<(u32, usize)> {
    let three = three_at(bytes, end.wrapping_sub(3));
    let length = (other_than_digits(three) << 8 | 0x80).leading_zeros() / 8;
    Some((octet(three & u32::MAX << (24 - 8 * length), length)?, end - length as usize))
}

/// The colons and whole hex groups around the colon at `at`, with a dotted tail if there is one, and where
/// that tail starts.
fn colon_run(bytes: &[u8], at: usize) -> (Range<usize>, Option<usize>) {
    let mut start = at;
    while start > 0 {
        let group = bytes[..start].iter().rev().take(4).take_while(is_hex).count();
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
        let group = bytes[end..].iter().take(4).take_while(is_hex).count();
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

/// Firewalls write `INTERFACE:ADDRESS`, and a name such as `dc1` or `inside_2` ends like a group. It is taken for a name too if
/// no host's address starts with it, and one does with the group after it.
#[inline]
fn ipv6_after_name(bytes: &[u8], run: Range<usize>) -> Option<Found> {
    let start = run.start + usize::from(bytes[run.start] == b':');
    let name = bytes[start..run.end].iter().take_while(is_hex).count();
    let rest = start + name + 1..run.end;
    let is_likelier =
        name > 0 && starts_a_host(bytes.get(rest.clone())?) && !starts_a_host(&bytes[start..run.end]);
    Some(Found { follows_a_name: true, ..is_likelier.then(|| ipv6_in(bytes, rest))?? })
}

/// Whether the first group of a run is in 2000::/3, fc00::/7 or fe80::/10.
#[inline]
fn starts_a_host(run: &[u8]) -> bool {
    let [group @ .., b':'] = run.first_chunk::<5>().unwrap_or(&[0; 5]) else { return false };
    let group = group.iter().try_fold(0, |sum, &digit| Some(sum << 4 | char::from(digit).to_digit(16)?));
    matches!(group, Some(0x2000..=0x3fff | 0xfc00..=0xfdff | 0xfe80..=0xfebf))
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
        Some(Found { address, span: start..end, has_short_port: false, follows_a_name: false })
    };
    found(end).or_else(|| {
        let port = bytes[start..end].iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
        (port > 0 && end - port > start && bytes[end - port - 1] == b':').then(|| found(end - port - 1))?
    })
}

/// Hosts are often numbered `::1:2`, while no service has a port of one digit.
fn without_short_port(bytes: &[u8], found: &Found) -> Option<Found> {
    let text = &bytes[found.span.clone()];
    let (rest, port) = text.split_at(text.iter().rposition(|&byte| byte == b':')?);
    let is_port = matches!(port, [_, b'1'..=b'9', _, ..]) && port[1..].iter().all(u8::is_ascii_digit);
    // `::ffff:a01:203` is an IPv4 address.
    let address = (is_port && found.address >> 32 != IPV4_BASE >> 32).then(|| parse_ipv6(rest))??;
    Some(Found {
        address,
        span: found.span.start..found.span.start + rest.len(),
        has_short_port: true,
        ..*found
    })
}

/// IPv6 as it is, and IPv4 as `::ffff:a.b.c.d`.
pub type Address = u128;

pub(super) const IPV4_BASE: Address = 0xffff << 32;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ipv6_is_parsed_as_the_standard_library_parses_it() {
        use rand::seq::IndexedRandom;
        use rand::{RngExt, SeedableRng};

        let (mut random, mut addresses) = (rand::rngs::StdRng::seed_from_u64(1), 0);
        let (groups, odd) =
            (["0", "1f", "Ab0", "ffff", "0012"], ["", "", "", ":", "12345", "g", "1.2.3.4", "1.2", "+1"]);
        for _ in 0..100_000 {
            let count = random.random_range(0..11);
            let group =
                |_| *if random.random_bool(0.8) { &groups[..] } else { &odd }.choose(&mut random).unwrap();
            let text = Vec::from_iter((0..count).map(group)).join(":");
            let expected = text.parse().ok().map(Ipv6Addr::to_bits);
            assert_eq!(parse_ipv6(text.as_bytes()), expected, "{text}");
            addresses += usize::from(expected.is_some());
        }
        assert!(addresses > 5_000, "{addresses}");
    }
}
