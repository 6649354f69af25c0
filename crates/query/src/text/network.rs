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

    /// IPv4 is kept within the numbers of IPv6, but is in none of its networks.
    #[inline]
    pub fn contains(self, address: Address) -> bool {
        address & !host_bits(self.prefix) == self.first && self.is_ipv4() == Self::single(address).is_ipv4()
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
