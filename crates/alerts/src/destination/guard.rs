//! The addresses that a destination may not have.
//!
//! Private and loopback addresses are allowed: an administrator's receiver often has one.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use reqwest::Url;

/// Cloud metadata services that stand outside the link-local ranges.
const METADATA_V4: [Ipv4Addr; 3] =
    [Ipv4Addr::new(100, 100, 100, 200), Ipv4Addr::new(168, 63, 129, 16), Ipv4Addr::new(192, 0, 0, 192)];
const METADATA_V6_PREFIXES: [[u16; 2]; 3] = [[0xfd00, 0xec2], [0xfd20, 0xce], [0xfd00, 0xc1]];

pub(crate) fn check_address(address: IpAddr) -> Result<(), String> {
    let is_refused = match address {
        IpAddr::V4(address) => is_refused_v4(address),
        IpAddr::V6(address) => is_refused_v6(address),
    };
    if is_refused { Err(format!("{address} is a link-local, metadata or reserved address")) } else { Ok(()) }
}

fn is_refused_v4(address: Ipv4Addr) -> bool {
    address.is_link_local()
        || address.is_multicast()
        || address.is_broadcast()
        || address.octets()[0] == 0
        || METADATA_V4.contains(&address)
}

fn is_refused_v6(address: Ipv6Addr) -> bool {
    let joined = |high: u16, low: u16| Ipv4Addr::from_bits(u32::from(high) << 16 | u32::from(low));
    match address.segments() {
        _ if address.is_loopback() => false,
        // Mapped, compatible, NAT64 and 6to4 addresses all lead to the IPv4 address inside them.
        [0, 0, 0, 0, 0, 0 | 0xffff, high, low] | [0x64, 0xff9b, .., high, low] | [0x2002, high, low, ..] => {
            is_refused_v4(joined(high, low))
        }
        [first, second, ..] => {
            address.is_unicast_link_local()
                || address.is_multicast()
                || METADATA_V6_PREFIXES.contains(&[first, second])
        }
    }
}

/// A host name passes here, and is checked by its addresses each time that it is resolved.
pub(crate) fn check_url(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).map_err(|error| format!("the URL cannot be read: {error}"))?;
    let host = url.host_str().filter(|_| matches!(url.scheme(), "http" | "https"));
    let host = host.ok_or("the URL must start with https:// or http://")?;
    host.trim_matches(['[', ']']).parse().map_or(Ok(()), check_address)?;
    Ok(url)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_local_and_metadata_addresses_are_refused_in_every_spelling() {
        let refused = "169.254.169.254 169.254.170.2 100.100.100.200 168.63.129.16 0.0.0.0 224.0.0.1 fe80::1 :: \
                       fd00:ec2::254 fd20:ce::254 ::ffff:169.254.169.254 ::a9fe:a9fe 64:ff9b::a9fe:a9fe 2002:a9fe:a9fe::1";
        for address in refused.split_whitespace() {
            assert!(check_address(address.parse().unwrap()).is_err(), "{address}");
        }
        for address in
            ["127.0.0.1", "::1", "10.1.2.3", "192.0.2.7", "2001:db8::1", "fd12::1", "::ffff:192.0.2.7"]
        {
            assert_eq!(check_address(address.parse().unwrap()), Ok(()), "{address}");
        }
        for host in
            ["169.254.169.254", "2852039166", "0xa9.0xfe.0xa9.0xfe", "u:p@169.254.1.1:80", "[fe80::1]"]
        {
            assert!(check_url(&format!("http://{host}/")).is_err(), "{host}");
        }
        assert!(check_url("file:///etc/hosts").is_err() && check_url("https://example.com/hook").is_ok());
    }
}
