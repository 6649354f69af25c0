//! Probing turned around: which of millions of filters a block that was just indexed may match.
//!
//! A block has a few keys for every hundred bytes, and building the index has found them already. So whoever files
//! each filter under keys that it needs can look the block's keys up, and need not read its text again.

use std::ops::BitOrAssign;

use serde::{Deserialize, Serialize};
use spoor_query::Expr;
use spoor_query::text::Address;

use crate::IndexedBlocks;
use crate::key::Table;
use crate::lists::cover::SECTION_BITS;
use crate::plan::current_need;
use crate::terms::addresses::key_address;
use crate::terms::need::{Lookup, Need};

/// A network is filed under its subnets of the next such length, so an address has few networks to look up.
const PREFIX_STEP: u8 = 4;
const MOST_TERMS_IN_A_RANGE: u64 = 4;
const SHORT_ID_MARK: u64 = 1 << 62;

/// A set of the lengths of networks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefixes(u64);

impl BitOrAssign for Prefixes {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

/// A *trigger* is a key of the index, hashed evenly over 64 bits.
#[derive(Debug, Default)]
pub struct Triggers {
    /// A block with a match has one of each set. The rarest come first, and there are none if any block may match.
    pub sets: Vec<Vec<u64>>,
    /// Of the networks among them.
    pub prefixes: Prefixes,
}

impl Triggers {
    pub fn of(filter: &Expr) -> Self {
        let mut prefixes = Prefixes::default();
        let mut sets = sets_of(&current_need(filter), &mut prefixes);
        sets.dedup();
        Self { sets, prefixes }
    }
}

fn sets_of(need: &Need, prefixes: &mut Prefixes) -> Vec<Vec<u64>> {
    match need {
        &Need::Lookup(Lookup::Terms(first, last), _) if last - first < MOST_TERMS_IN_A_RANGE => {
            vec![(first >> 1..=last >> 1).map(mix).collect()]
        }
        &Need::Lookup(Lookup::ShortId(id), _) => vec![vec![of_short_id(id)]],
        &Need::Lookup(Lookup::Network(network) | Lookup::Members(network), _) => {
            let length = network.prefix().max(1).next_multiple_of(PREFIX_STEP);
            prefixes.0 |= 1 << (length / PREFIX_STEP);
            let subnet = |at: Address| of_network(network.first() + (at << (128 - length)), length);
            vec![(0..1 << (length - network.prefix())).map(subnet).collect()]
        }
        Need::All(needs) => needs.iter().flat_map(|need| sets_of(need, prefixes)).collect(),
        Need::Any(needs) => {
            let each = Vec::from_iter(needs.iter().map(|need| sets_of(need, prefixes)));
            if each.iter().any(Vec::is_empty) {
                return Vec::new();
            }
            let joined = |rank: usize| {
                let mut set =
                    Vec::from_iter(each.iter().flat_map(|sets| &sets[rank.min(sets.len() - 1)]).copied());
                set.sort_unstable();
                set.dedup();
                set
            };
            (0..each.iter().map(Vec::len).max().unwrap_or(1)).map(joined).collect()
        }
        // Leaving a condition out only lets more blocks through.
        _ => Vec::new(),
    }
}

#[inline(always)]
fn mix(key: u64) -> u64 {
    let half = (key ^ key >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    half ^ half >> 32
}

/// The two keys of a name differ in their last bit, and are one trigger.
#[inline(always)]
fn of_term(term: u64) -> u64 {
    mix(term >> 1)
}

#[inline(always)]
fn of_short_id(id: u32) -> u64 {
    mix(SHORT_ID_MARK | u64::from(id))
}

#[inline(always)]
fn of_network(address: Address, length: u8) -> u64 {
    let bits = address >> (128 - length);
    mix(bits as u64 ^ mix((bits >> 64) as u64 ^ mix(!u64::from(length))))
}

impl IndexedBlocks {
    /// Adds their triggers, some more than once. Of networks, only those of these lengths.
    pub fn add_triggers(&self, prefixes: Prefixes, into: &mut Vec<u64>) {
        for block in &self.blocks {
            into.extend(block.terms.iter().map(|&term| of_term(term)));
            into.extend(block.located.iter().map(|word| of_term(word >> SECTION_BITS)));
            into.extend(block.short_terms.iter().map(|&term| of_term(term.into())));
            into.extend(block.short_ids.iter().map(|&id| of_short_id(id)));
            for length in spoor_records::vector::ones(prefixes.0).map(|step| step as u8 * PREFIX_STEP) {
                let ipv4 = block.ipv4.iter().map(|it| key_address(Table::Ipv4, it.key.into()));
                let ipv6 = block.ipv6.iter().map(|it| key_address(Table::Ipv6, it.key));
                into.extend(ipv4.chain(ipv6).map(|address| of_network(address, length)));
            }
        }
    }
}
