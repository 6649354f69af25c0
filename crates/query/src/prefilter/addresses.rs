//! Finds the addresses of some networks in raw bytes.

use std::sync::LazyLock;

use super::shape::{Shape, range_of, ranges_of_text};
use crate::matcher::NetworkSet;
use crate::text::{Found, Network, find_addresses, find_addresses_before_ports};

/// No spelling of an address is longer, with a port, a joined IPv4 address and the character after them.
const LONGEST_ADDRESS: usize = 72;

#[derive(Debug)]
pub(super) enum Addresses {
    /// One IPv4 network, as in most hunts, and its whole octets. Searching for its spelling is quicker than reading every address.
    Spelled {
        start: Shape,
        octets: Vec<String>,
    },
    Numbers(NetworkSet),
}

impl Addresses {
    pub fn new(networks: Vec<Network>) -> Self {
        let octets: Vec<String> = match networks[..] {
            [network] if network.is_ipv4() => {
                let known = usize::from(network.prefix().saturating_sub(96)) / 8;
                (network.first() as u32).to_be_bytes()[..known].iter().map(u8::to_string).collect()
            }
            _ => Vec::new(),
        };
        if octets.is_empty() {
            return Self::Numbers(NetworkSet::new(networks));
        }
        // It is spelled in one way as far as the first octet that has room for a zero in front.
        let (fixed, rest) =
            octets.split_at(1 + octets[1..].iter().take_while(|octet| octet.len() == 3).count());
        let next = match rest.first() {
            Some(octet) => vec![range_of(*b"."), range_of([b'0', octet.as_bytes()[0]])],
            None if fixed.len() < 4 => vec![range_of(*b"."), range_of(*b"09")],
            None => Vec::new(),
        };
        let start = Shape::new(ranges_of_text(fixed.join(".").as_bytes()).chain(next.into_iter().flatten()));
        Self::Spelled { start, octets }
    }

    /// Visits a place in each address, and perhaps others.
    pub fn find(&self, bytes: &[u8], mut visit: impl FnMut(usize)) {
        static MAPPED: LazyLock<Shape> = LazyLock::new(|| Shape::new(ranges_of_text(b"ffff:")));
        static ESCAPE: LazyLock<Shape> = LazyLock::new(|| {
            Shape::new([&b"\\"[..], b"bv", b"0f"].into_iter().filter_map(|it| range_of(it.iter().copied())))
        });
        match self {
            Self::Spelled { start, octets } => {
                start
                    .places(bytes, 0)
                    .filter(|&at| starts_with_octets(&bytes[at..], octets).is_some())
                    .for_each(&mut visit);
                // As `::ffff:a01:203`.
                MAPPED
                    .places(bytes, 0)
                    .filter(|&at| after_group(&bytes[at + 5..]) == Some(b':'))
                    .for_each(visit);
            }
            Self::Numbers(networks) => {
                find_members(networks, bytes, &mut visit);
                // In `\n10.1.2.3` the raw bytes put a letter where the decoded text has none.
                for at in ESCAPE.places(bytes, 0).filter(|&at| b"bfnrtv".contains(&bytes[at + 1])) {
                    let after = &bytes[at + 2..bytes.len().min(at + 2 + LONGEST_ADDRESS)];
                    if matches!(after_group(after), Some(b'.' | b':')) {
                        find_members(networks, after, |_| visit(at));
                    }
                }
            }
        }
    }
}

/// The byte after at most four hex digits.
fn after_group(text: &[u8]) -> Option<u8> {
    text.iter().take(5).copied().find(|byte| !byte.is_ascii_hexdigit())
}

/// Whether four octets stand here, of which the first are these. Each but the very first may have zeros in front.
fn starts_with_octets(text: &[u8], octets: &[String]) -> Option<()> {
    let mut rest = text.strip_prefix(octets[0].as_bytes())?;
    for index in 1..4 {
        let digits = rest.strip_prefix(b".")?;
        let (digits, after) = digits.split_at(digits.iter().take_while(|byte| byte.is_ascii_digit()).count());
        if let Some(octet) = octets.get(index) {
            digits.strip_suffix(octet.as_bytes())?.iter().all(|&digit| digit == b'0').then_some(())?;
        }
        rest = after;
    }
    Some(())
}

fn find_members(networks: &NetworkSet, text: &[u8], mut visit: impl FnMut(usize)) {
    let mut check = |address, at| {
        if networks.contains(address) {
            visit(at);
        }
    };
    find_addresses(text, |Found { address, span, .. }| check(address, span.start));
    // A load balancer writes `2001:db8::1:443`, and only decoding tells the port from a group.
    find_addresses_before_ports(text, check);
}
