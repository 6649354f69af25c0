//! What a row is filed under.

use smallvec::SmallVec;
use spoor_records::composed;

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
    /// Offers each key that `in list` takes a line's value for, with the text that spells it, until one is taken. The
    /// most exact comes first.
    pub(super) fn find_of_value<T>(text: &str, mut take: impl FnMut(&Self, &[u8]) -> Option<T>) -> Option<T> {
        let bytes = text.as_bytes();
        let single = |spelling| parse_address(spelling).map(|it| Self::Network(Network::single(it)));
        let exact = single(bytes).unwrap_or_else(|| Self::Folded(fold(text)));
        take(&exact, bytes).or_else(|| {
            if let Some(host) = host_of_endpoint(bytes, |_| true) {
                return take(&single(host)?, host);
            }
            let joined = (!text.is_ascii()).then(|| composed(text).into_owned()).filter(|it| it != text);
            let mac = Mac::parse(bytes).map(|it| it.digits().to_owned());
            [joined, mac, typed_hash(text)]
                .into_iter()
                .flatten()
                .find_map(|it| take(&Self::Folded(fold(&it)), bytes))
        })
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
