//! Addresses as exact keys.
//!
//! An IPv4 address is its own key, so a network is one range. IPv6 addresses bunch too tightly for any short
//! formula to find one, so their bits are shuffled in three fields: keys are spread evenly, and every /48 and
//! /64 is still one range.

use spoor_query::text::{Address, Network};

use crate::table::{Key, Keys, Table};

const IPV4_BASE: Address = 0xffff << 32;
/// Up to this many ranges are read one by one, rather than all that lies around them.
const SPLIT_BITS_MAX: u8 = 6;

const FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
const INVERSE: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(FACTOR.wrapping_mul(INVERSE) == 1);

/// The prefix lengths at which an IPv6 network is one range of keys.
const FIELD_BOUNDS: [u8; 4] = [0, 48, 64, 128];

/// Multiplies each field by an odd number, which permutes it.
#[inline]
fn shuffle(value: u128, factor: u64) -> u128 {
    FIELD_BOUNDS.array_windows().fold(0, |shuffled, &[start, end]| {
        let (lowest_bit, mask) = (128 - end, u64::MAX >> (64 - (end - start)));
        shuffled | u128::from(((value >> lowest_bit) as u64).wrapping_mul(factor) & mask) << lowest_bit
    })
}

#[inline]
pub fn address_key(address: Address) -> (Table, Key) {
    if address >> 32 == IPV4_BASE >> 32 {
        (Table::Ipv4, address - IPV4_BASE)
    } else {
        (Table::Ipv6, shuffle(address, FACTOR))
    }
}

pub fn key_address(table: Table, key: Key) -> Address {
    if table == Table::Ipv4 { IPV4_BASE | key } else { shuffle(key, INVERSE) }
}

/// Ranges that hold the key of every address in the network, and perhaps others.
pub fn network_ranges(network: Network) -> Vec<(Table, Keys)> {
    if network.is_ipv4() {
        return vec![(Table::Ipv4, network.first() - IPV4_BASE..=network.last() - IPV4_BASE)];
    }
    let prefix = network.prefix();
    let finer = FIELD_BOUNDS.into_iter().find(|&length| length >= prefix).expect("128 is the longest");
    let coarser = FIELD_BOUNDS.into_iter().rfind(|&length| length <= prefix).expect("0 is the shortest");
    let (length, count) = match finer - prefix {
        split_bits @ ..=SPLIT_BITS_MAX => (finer, 1 << split_bits),
        _ => (coarser, 1),
    };
    let host_bits = Key::MAX.unbounded_shr(length.into());
    let range = |index: u128| {
        let key = shuffle(network.first() + index.unbounded_shl(128 - u32::from(length)), FACTOR);
        (Table::Ipv6, key & !host_bits..=key | host_bits)
    };
    let all_of_ipv4 = network.contains(IPV4_BASE).then_some((Table::Ipv4, 0..=u32::MAX.into()));
    (0..count).map(range).chain(all_of_ipv4).collect()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_network_of_an_address_has_its_key() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            for address in [random.random(), IPV4_BASE | u128::from(random.random::<u32>()), 1] {
                let (table, key) = address_key(address);
                assert_eq!(key_address(table, key), address);
                assert_eq!(network_ranges(Network::single(address)), [(table, key..=key)]);
                for prefix in 0..128 {
                    let ranges = network_ranges(Network::new(address, prefix));
                    assert!(ranges.iter().any(|(of, keys)| *of == table && keys.contains(&key)), "/{prefix}");
                }
            }
        }
    }
}
