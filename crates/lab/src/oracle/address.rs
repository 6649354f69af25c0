//! Addresses in text. An IPv4 address is its `::ffff:a.b.c.d` form.

use std::net::{Ipv4Addr, Ipv6Addr};

use super::letters::joins;

#[derive(Clone, Copy, Debug)]
pub struct Network {
    base: u128,
    prefix_bits: u32,
}

impl Network {
    /// An address, or one with a prefix length.
    pub fn parse(text: &str) -> Option<Network> {
        let (address, length) =
            text.split_once('/').map_or((text, None), |(address, length)| (address, Some(length)));
        let implied = if address.contains(':') { 0 } else { 96 };
        let prefix_bits =
            length.map_or(Some(128), |length| Some(implied + u32::from(length.parse::<u8>().ok()?)))?;
        Some(Network { base: parse(address)?, prefix_bits }).filter(|_| prefix_bits <= 128)
    }

    pub fn contains(self, address: u128) -> bool {
        (self.base ^ address).leading_zeros() >= self.prefix_bits
    }
}

/// The whole text as an address.
pub fn parse(text: &str) -> Option<u128> {
    if text.contains(':') {
        let in_zone = |c: char| c.is_ascii_alphanumeric() || !c.is_ascii() || "._-~{}".contains(c);
        let zoned = text.split_once('%').filter(|(_, zone)| !zone.is_empty() && zone.chars().all(in_zone));
        return zoned.map_or(text, |(address, _)| address).parse::<Ipv6Addr>().ok().map(u128::from);
    }
    let octet = |part: &str| part.parse().ok().filter(|_| part.len() <= 3 && !part.starts_with('+'));
    let octets: [u8; 4] = text.split('.').map(octet).collect::<Option<Vec<u8>>>()?.try_into().ok()?;
    Some(Ipv4Addr::from(octets).to_ipv6_mapped().into())
}

pub fn find_all(text: &str) -> Vec<u128> {
    let tokens = tokens(text);
    let dotted = |at: usize| {
        let window =
            tokens.get(at..at + 7).filter(|window| window[1] == "." && window[3] == "." && window[5] == ".");
        parse(&window?.concat()).filter(|_| !tokens[at..at + 7].contains(&":"))
    };
    let mut found: Vec<u128> = (0..tokens.len()).filter_map(dotted).collect();

    let in_run =
        |token: &str| token == ":" || token.len() <= 4 && token.chars().all(|c| c.is_ascii_hexdigit());
    let mut start = 0;
    while start < tokens.len() {
        // The last octet of an IPv4 address does not start a run.
        start += usize::from(start.checked_sub(6).and_then(dotted).is_some());
        let end = start + tokens[start..].iter().take_while(|token| in_run(token)).count();
        let is_word = |at: Option<usize>| at.and_then(|at| tokens.get(at)?.chars().next()).is_some_and(joins);
        let up_to = |end: usize| {
            addresses_of_run(&tokens[start..end].concat(), is_word(start.checked_sub(1)), is_word(Some(end)))
        };
        if end - start >= 2 && dotted(end - 1).is_none() {
            found.extend(up_to(end));
        } else if end - start >= 2 {
            let with_dotted_end = up_to(end + 6);
            found.extend(&with_dotted_end);
            // Unless it spells IPv4, this may also be two addresses with a colon or a dot between them.
            if with_dotted_end.iter().all(|&address| Ipv6Addr::from(address).to_ipv4_mapped().is_none()) {
                found.extend(up_to(end - 1));
                if dotted(end + 1).is_some() && tokens[end] == "." {
                    found.extend(up_to(end));
                }
            }
        }
        start = end + 1;
    }
    found
}

/// Runs of letters and digits, and every other character by itself.
fn tokens(mut text: &str) -> Vec<&str> {
    let mut tokens = Vec::new();
    while let Some(first) = text.chars().next() {
        let word_end = text.find(|c: char| !joins(c)).unwrap_or(text.len());
        let (token, rest) = text.split_at(word_end.max(first.len_utf8()));
        tokens.push(token);
        text = rest;
    }
    tokens
}

/// A lone colon at either end is punctuation, and a last group is a port if it spoils the address, or may be one if it is 10 to 9999.
fn addresses_of_run(run: &str, word_before: bool, word_after: bool) -> Vec<u128> {
    if word_before && run.starts_with("::") || word_after && run.ends_with("::") {
        return Vec::new();
    }
    let run = run.strip_prefix(':').filter(|rest| !rest.starts_with(':')).unwrap_or(run);
    let run = run.strip_suffix(':').filter(|rest| !rest.ends_with(':')).unwrap_or(run);
    // A first group that starts no host's address may end an interface's name.
    let is_hosts = |run: &str| {
        let group = run.split_once(':').and_then(|(group, _)| u16::from_str_radix(group, 16).ok());
        group.is_some_and(|it| it >> 13 == 1 || it >> 9 == 0x7e || it >> 6 == 0x3fa)
    };
    let after_name =
        run.split_once(':').filter(|(name, rest)| !name.is_empty() && !is_hosts(run) && is_hosts(rest));
    [run].into_iter().chain(after_name.map(|(_, rest)| rest)).flat_map(with_and_without_port).collect()
}

fn with_and_without_port(run: &str) -> Vec<u128> {
    let (before, port) = run.rsplit_once(':').unwrap_or_default();
    let whole = run.parse::<Ipv6Addr>().ok();
    let is_port = port.parse::<u16>().is_ok_and(|number| match whole {
        None => true,
        Some(whole) => number >= 10 && number.to_string() == port && whole.to_ipv4_mapped().is_none(),
    });
    whole.into_iter().chain(before.parse().ok().filter(|_| is_port)).map(u128::from).collect()
}
