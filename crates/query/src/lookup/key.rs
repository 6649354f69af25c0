//! What a row is filed under.

use std::borrow::Cow;

use smallvec::SmallVec;

use crate::text::{Address, Mac, Network, fold, host_of_endpoint, parse_address, typed_hash};

/// A key's first byte. They are in the order of the addresses, so that a network sorts right before those within it.
const BELOW_IPV4: u8 = 0;
const IPV4: u8 = 1;
const ABOVE_IPV4: u8 = 2;
const TEXT: u8 = 3;

/// The bytes that all IPv4 addresses start with.
const MAPPED: [u8; 12] = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff];

pub(crate) enum Key {
    Network(Network),
    Folded(String),
}

impl Key {
    /// Of a line's value. It finds the rows of the keys that `in list` takes it for.
    pub(super) fn of_value(text: &str) -> Self {
        let bytes = text.as_bytes();
        let address = parse_address(bytes).or_else(|| parse_address(host_of_endpoint(bytes, |_| true)?));
        match (address, Mac::typed(text)) {
            (Some(address), _) => Self::Network(Network::single(address)),
            (_, Some(mac)) => Self::Folded(fold(mac.digits())),
            _ => Self::Folded(fold(&typed_hash(text).map_or(text.into(), Cow::Owned))),
        }
    }

    /// Networks sort by their first addresses, and the wider first.
    pub(super) fn bytes(&self) -> SmallVec<[u8; 24]> {
        let joined = |kind, body: &[u8], prefix: Option<u8>| {
            let mut bytes = SmallVec::from_slice(&[kind]);
            bytes.extend_from_slice(body);
            bytes.extend(prefix);
            bytes
        };
        match self {
            Self::Folded(text) => joined(TEXT, text.as_bytes(), None),
            Self::Network(network) => {
                let (first, prefix) = (network.first().to_be_bytes(), Some(network.prefix()));
                match first.strip_prefix(&MAPPED) {
                    Some(rest) => joined(IPV4, rest, prefix),
                    None if first[..] < MAPPED[..] => joined(BELOW_IPV4, &first, prefix),
                    None => joined(ABOVE_IPV4, &first, prefix),
                }
            }
        }
    }
}

/// Of a key's [bytes](Key::bytes).
pub(super) fn network_in(key: &[u8]) -> Option<Network> {
    let &[BELOW_IPV4..=ABOVE_IPV4, ref last_bytes @ .., prefix] = key else { return None };
    let mut first = [0; size_of::<Address>()];
    first[..MAPPED.len()].copy_from_slice(&MAPPED);
    first[size_of::<Address>() - last_bytes.len()..].copy_from_slice(last_bytes);
    Some(Network::new(Address::from_be_bytes(first), prefix))
}
