//! Addresses as numbers, and ranges of them.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr};

use serde::{Deserialize, Serialize};

use super::address::{Address, IPV4_BASE};
use super::parse_address;

const IPV4_PREFIX: u8 = 96;

pub fn to_ip(address: Address) -> IpAddr {
    Ipv6Addr::from_bits(address).to_canonical()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Network {
    first: Address,
    prefix: u8,
}

impl Network {
    /// `prefix` counts from the top of all 128 bits. Bits below it are dropped.
    pub fn new(address: Address, prefix: u8) -> Self {
        let prefix = prefix.min(128);
        Self { first: address & !host_bits(prefix), prefix }
    }

    pub fn single(address: Address) -> Self {
        Self::new(address, 128)
    }

    /// Reads an address, or an address and `/length`.
    pub fn parse(text: &str) -> Option<Self> {
        let Some((address, length)) = text.split_once('/') else {
            return parse_address(text.as_bytes()).map(Self::single);
        };
        let skipped = if address.contains(':') { 0 } else { IPV4_PREFIX };
        let length: u8 = length.parse().ok().filter(|_| !length.starts_with('+'))?;
        let prefix = length.checked_add(skipped).filter(|&prefix| prefix <= 128)?;
        Some(Self::new(parse_address(address.as_bytes())?, prefix))
    }

    /// Whether it is `::ffff:0:0/96`, which only its spelling tells from `0.0.0.0/0`.
    pub(crate) fn is_all_mapped(self, spelling: &str) -> bool {
        self.is_ipv4() && self.prefix == IPV4_PREFIX && spelling.contains(':')
    }

    /// For every IPv6 spelling of an IPv4 address, as a whole value or within one.
    pub(crate) fn regex_of_mapped(whole: bool) -> String {
        let (zero, group, octet) = ("0{1,4}", "[0-9a-f]{1,4}", "(?:25[0-5]|2[0-4][0-9]|1?[0-9]{1,2})");
        let head = format!("(?:(?:{zero}:){{5}}|(?:(?:{zero}:){{1,4}}|:):(?:{zero}:){{0,4}})ffff:");
        let dotted = format!(r"{head}{octet}(?:\.{octet}){{3}}");
        let hex = format!("(?:{head}{group}:{group}|(?:{zero}:){{5}}ffff:(?::|:{group}|{group}::))");
        if whole {
            return format!(r"(?i)^(?:{dotted}|{hex})(?:%[0-9a-z._~{{}}-]+)?$");
        }
        // A colon or a dot ends an address only if no further group or octet lies beyond it.
        let before = "(?:(?:^|[^0-9a-z:]):?|[g-z][0-9a-f]*:)";
        let after = r"(?:[:.]?$|[^0-9a-z:.]|\.[^0-9]|:(?:[^0-9a-z:]|[0-9a-f]*[g-z]|[0-9a-f]{5}))";
        format!("(?i){before}(?:{dotted}(?:$|[^0-9a-z])|{hex}{after})")
    }

    pub fn first(self) -> Address {
        self.first
    }

    pub fn last(self) -> Address {
        self.first | host_bits(self.prefix)
    }

    /// Out of 128, also for IPv4.
    pub fn prefix(self) -> u8 {
        self.prefix
    }

    pub fn is_single(self) -> bool {
        self.prefix == 128
    }

    pub fn is_ipv4(self) -> bool {
        self.first >> 32 == IPV4_BASE >> 32
    }

    /// By number alone. IPv4 is kept within the numbers of IPv6.
    #[inline]
    pub fn contains(self, address: Address) -> bool {
        address & !host_bits(self.prefix) == self.first
    }

    /// An IPv6 network holds an IPv4 address only where that is spelt as IPv6.
    #[inline]
    pub fn holds(self, address: Address, spelling: &[u8]) -> bool {
        self.contains(address) && (self.is_ipv4() || spelling.contains(&b':'))
    }
}

fn host_bits(prefix: u8) -> Address {
    Address::MAX.checked_shr(prefix.into()).unwrap_or(0)
}

impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", to_ip(self.first))?;
        if !self.is_single() {
            write!(f, "/{}", self.prefix - if self.is_ipv4() { IPV4_PREFIX } else { 0 })?;
        }
        Ok(())
    }
}
