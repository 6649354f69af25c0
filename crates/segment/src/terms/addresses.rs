//! Addresses as exact keys.
//!
//! In plain order, real addresses bunch so tightly that no short formula finds one. Hashed, a network is
//! scattered. So the middle bits are shuffled and both ends kept: keys are spread evenly within each IPv4
//! /8, and every /8 and /24 (in IPv6, every /48 and /64) is still one range of keys.

use spoor_query::text::{Address, Network};

use crate::table::{Key, Keys, Table};

const IPV4_BASE: Address = 0xffff << 32;
/// Up to this many ranges are read one by one, rather than all that lies around them.
const SPLIT_BITS_MAX: u8 = 6;

const FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
const INVERSE: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(FACTOR.wrapping_mul(INVERSE) == 1);

/// Multiplies a field of the value by an odd number, which permutes it.
#[inline]
fn shuffle(value: u128, lowest_bit: u32, width: u32, factor: u64) -> u128 {
    let mask = u64::MAX >> (64 - width);
    let field = (value >> lowest_bit) as u64 & mask;
    value ^ u128::from(field ^ field.wrapping_mul(factor) & mask) << lowest_bit
}

#[inline]
fn shuffle_ipv6(value: u128, factor: u64) -> u128 {
    [(80, 48), (64, 16), (0, 64)]
        .into_iter()
        .fold(value, |value, (bit, width)| shuffle(value, bit, width, factor))
}

#[inline]
pub fn address_key(address: Address) -> (Table, Key) {
    if address >> 32 == IPV4_BASE >> 32 {
        (Table::Ipv4, shuffle(address - IPV4_BASE, 8, 16, FACTOR))
    } else {
        (Table::Ipv6, shuffle_ipv6(address, FACTOR))
    }
}

pub fn key_address(table: Table, key: Key) -> Address {
    match table {
        Table::Ipv4 => IPV4_BASE | shuffle(key, 8, 16, INVERSE),
        _ => shuffle_ipv6(key, INVERSE),
    }
}

/// Ranges that hold the key of every address in the network, and perhaps others.
pub fn network_ranges(network: Network) -> Vec<(Table, Keys)> {
    // The prefix lengths at which a network is one range.
    let unbroken: &[u8] = if network.is_ipv4() { &[96, 104, 120, 128] } else { &[0, 48, 64, 128] };
    let prefix = network.prefix();
    let in_kept_bits = network.is_ipv4() && (prefix <= 104 || prefix >= 120);
    let finer = unbroken.iter().copied().find(|&length| length >= prefix).expect("128 is the longest");
    let coarser =
        unbroken.iter().copied().rfind(|&length| length <= prefix).expect("the first is the shortest");
    let (length, count) = match finer - prefix {
        _ if in_kept_bits => (prefix, 1),
        split_bits @ ..=SPLIT_BITS_MAX => (finer, 1 << split_bits),
        _ => (coarser, 1),
    };
    let host_bits = Key::MAX.unbounded_shr(length.into());
    let range = |index: u128| {
        let first = network.first() + index.unbounded_shl(128 - u32::from(length));
        let (table, key) =
            if network.is_ipv4() { address_key(first) } else { (Table::Ipv6, shuffle_ipv6(first, FACTOR)) };
        (table, key & !host_bits..=key | host_bits)
    };
    let holds_all_of_ipv4 = !network.is_ipv4() && network.contains(IPV4_BASE);
    (0..count).map(range).chain(holds_all_of_ipv4.then_some((Table::Ipv4, 0..=u32::MAX.into()))).collect()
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
