//! Addresses as exact keys, and the networks that they lie in.
//!
//! Addresses bunch too tightly for any short formula to find one among millions, so an address's key is a
//! permutation of it. Networks need order, and have tables of their own: every /24, /8 and IPv6 /64.

use spoor_query::text::{Address, Network};

use crate::key::{Key, Keys, Table};

const IPV4_BASE: Address = 0xffff << 32;
/// The /8s follow the /24s. They cost next to nothing, and save `10.0.0.0/8` from reading 65,536 lists.
const FIRST_OCTET_KEYS: Key = 1 << 24;
pub const IPV4_NETWORK_KEY_MAX: Key = FIRST_OCTET_KEYS + 255;
/// A network with more addresses than this is not looked up address by address.
const MEMBERS_MAX: u128 = 128;

/// Any odd number permutes by multiplication, and this one spreads neighbours evenly in 32 bits too.
const FACTOR: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_9e37_79b1;
/// By Newton's method, which doubles the right bits at each step.
const INVERSE: u128 = {
    let mut inverse = FACTOR;
    while inverse.wrapping_mul(FACTOR) != 1 {
        inverse = inverse.wrapping_mul(2u128.wrapping_sub(inverse.wrapping_mul(FACTOR)));
    }
    inverse
};

#[inline]
pub fn address_key(address: Address) -> (Table, Key) {
    if address >> 32 == IPV4_BASE >> 32 {
        (Table::Ipv4, (address as u32).wrapping_mul(FACTOR as u32).into())
    } else {
        (Table::Ipv6, address.wrapping_mul(FACTOR))
    }
}

#[inline]
pub fn key_address(table: Table, key: Key) -> Address {
    let address = key.wrapping_mul(INVERSE);
    if table == Table::Ipv4 { IPV4_BASE | Address::from(address as u32) } else { address }
}

/// The keys of its /24 and its /8.
#[inline]
pub fn ipv4_network_keys(address: Address) -> [Key; 2] {
    let address = Key::from(address as u32);
    [address >> 8, FIRST_OCTET_KEYS + (address >> 24)]
}

#[inline]
pub fn ipv6_network_key(address: Address) -> Key {
    address >> 64
}

/// Ranges that hold a key of every block with an address in the network, and perhaps of others.
pub fn network_ranges(network: Network) -> Vec<(Table, Keys)> {
    let (first, last) = (network.first(), network.last());
    let ipv4 = |first, last| {
        let wide = usize::from(last - first >= (1 << 24) - 1);
        (Table::Ipv4Networks, ipv4_network_keys(first)[wide]..=ipv4_network_keys(last)[wide])
    };
    if network.is_ipv4() {
        return vec![ipv4(first, last)];
    }
    // An address that is written as `::ffff:10.1.2.3` has the keys of IPv4.
    let all_of_ipv4 = (first..=last).contains(&IPV4_BASE).then(|| ipv4(0, u32::MAX.into()));
    let ipv6 = (Table::Ipv6Networks, ipv6_network_key(first)..=ipv6_network_key(last));
    [ipv6].into_iter().chain(all_of_ipv4).collect()
}

pub fn has_few_members(network: Network) -> bool {
    network.last() - network.first() < MEMBERS_MAX
}

/// The key of each address of a network that has few.
pub fn member_ranges(network: Network) -> Vec<(Table, Keys)> {
    (network.first()..=network.last()).map(address_key).map(|(table, key)| (table, key..=key)).collect()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_network_of_an_address_has_one_of_its_keys() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            for address in [random.random(), IPV4_BASE | u128::from(random.random::<u32>()), 1] {
                let (table, key) = address_key(address);
                assert_eq!(key_address(table, key), address);
                assert_eq!(member_ranges(Network::single(address)), [(table, key..=key)]);
                let stored = match table {
                    Table::Ipv4 => ipv4_network_keys(address).map(|key| (Table::Ipv4Networks, key)).to_vec(),
                    _ => vec![(Table::Ipv6Networks, ipv6_network_key(address))],
                };
                for prefix in 0..128 {
                    let is_stored = |(wanted, keys): &(Table, Keys)| {
                        stored.iter().any(|(table, key)| table == wanted && keys.contains(key))
                    };
                    assert!(network_ranges(Network::new(address, prefix)).iter().any(is_stored), "/{prefix}");
                }
            }
        }
    }
}
