//! The values that are planted, their spellings and their near misses.

use std::collections::HashSet;
use std::net::Ipv6Addr;

use serde::{Deserialize, Serialize};

use crate::random::Random;
use crate::values;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IndicatorKind {
    Ipv4,
    Ipv6,
    /// SHA-256.
    Hash,
    Uuid,
    /// An AWS access key ID.
    KeyId,
    /// Made only of words that are common in the corpus.
    Domain,
    /// Letters that only ever stand inside a longer word.
    Substring,
}

impl IndicatorKind {
    pub const ALL: [IndicatorKind; 7] =
        [Self::Ipv4, Self::Ipv6, Self::Hash, Self::Uuid, Self::KeyId, Self::Domain, Self::Substring];
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Indicator {
    pub kind: IndicatorKind,
    pub value: String,
    /// The Spoor query that hunts it.
    pub query: String,
    /// How many records of the whole corpus match `query`.
    pub hits: u64,
}

/// Used up in this order by substrings with 20 hits.
const ATTACK_TOOLS: [&str; 4] = ["mimikatz", "sharphound", "meterpreter", "kerberoast"];

/// Chooses distinct indicators, as many as a corpus of `bytes` holds without being made of them.
pub(crate) fn choose(
    random: &mut Random,
    kinds: &[IndicatorKind],
    bytes: u64,
    variety: u64,
) -> Vec<Indicator> {
    let records = bytes / 500;
    let mut tools = ATTACK_TOOLS.into_iter().map(String::from);
    let mut taken = HashSet::new();
    let mut indicators = Vec::new();
    for &kind in kinds {
        let busiest = u64::from(kind == IndicatorKind::Ipv4).min(variety);
        let classes = [
            (0, variety),
            (1, variety),
            (20, variety),
            (1_000, variety.div_ceil(40)),
            (10_000, variety.div_ceil(200)),
            (100_000, busiest),
        ];
        for (hits, wanted) in classes {
            let allowed_lines = records / if hits == 100_000 { 20 } else { 200 };
            let mut missing = wanted.min(allowed_lines / u64::max(hits, 1));
            while missing > 0 {
                let tool = if kind == IndicatorKind::Substring && hits == 20 { tools.next() } else { None };
                let value = tool.unwrap_or_else(|| invent(random, kind));
                if taken.insert(value.clone()) {
                    let query = match kind {
                        IndicatorKind::Domain => format!("domain({value})"),
                        IndicatorKind::Substring => format!("*{value}*"),
                        _ => value.clone(),
                    };
                    indicators.push(Indicator { kind, value, query, hits });
                    missing -= 1;
                }
            }
        }
    }
    indicators
}

fn invent(random: &mut Random, kind: IndicatorKind) -> String {
    let mut rank_above = |ordinary: u64, bits: u32| ordinary + random.below((1 << bits) - ordinary);
    let mut out = Vec::new();
    match kind {
        IndicatorKind::Ipv4 => loop {
            let address =
                values::public_address(rank_above(values::ORDINARY_ADDRESSES, values::ADDRESS_BITS));
            // With these octets a digit added at either end gives a valid address that is no indicator.
            if let [0..100, 1..=255, _, 10..25] = address.octets() {
                break values::write_address(&mut out, address);
            }
        },
        IndicatorKind::Ipv6 => {
            let [a, b, host] =
                [0x1_0000, 0x1_0000, 0x1000].map(|bound| 0x100 + random.below(bound - 0x100) as u16);
            return Ipv6Addr::new(0x2001, 0xdb8, a, b, 0, 0, 0, host).to_string();
        }
        IndicatorKind::Hash => values::write_hex(&mut out, random, 64),
        IndicatorKind::Uuid => values::write_uuid(&mut out, random),
        IndicatorKind::KeyId => values::write_key_id(&mut out, random),
        IndicatorKind::Domain => {
            values::write_domain(&mut out, rank_above(values::ORDINARY_DOMAINS, values::DOMAIN_BITS));
        }
        IndicatorKind::Substring => {
            // No word of the corpus holds "zq", and the letters around it are like any others.
            for syllable in 0..5 {
                out.extend([*random.pick(b"bcdfghklmnprstv"), *random.pick(b"aeiou")]);
                out.extend_from_slice(if syllable == 2 { b"zq" } else { b"" });
            }
        }
    }
    out.into_iter().map(char::from).collect()
}

impl Indicator {
    /// Text that `query` matches.
    pub(crate) fn spelling(&self, random: &mut Random) -> String {
        let value = &self.value;
        match (self.kind, random.below(4)) {
            (IndicatorKind::Ipv6, 0) => value.replace("::", ":0:0:0:"),
            (IndicatorKind::Ipv6, 1) => value.replace(":db8:", ":0db8:").to_uppercase(),
            (IndicatorKind::Hash | IndicatorKind::Uuid, 0) => value.to_uppercase(),
            (IndicatorKind::Domain, 0) => format!("{}.{value}", random.pick(&values::WORDS)),
            (IndicatorKind::Substring, 0) => format!("Invoke{}", value.to_uppercase()),
            (IndicatorKind::Substring, _) => format!("{}{value}64", random.pick(&values::WORDS)),
            _ => value.clone(),
        }
    }

    /// Text that a careless matcher takes for this indicator, and that no indicator's query matches.
    pub(crate) fn near_miss(&self, random: &mut Random) -> String {
        let value = &self.value;
        let (head, tail) = value.split_at(value.len() / 2);
        match (self.kind, random.one_in(2)) {
            (IndicatorKind::Ipv4, true) => format!("1{value}"),
            (IndicatorKind::Ipv6, true) => format!("{value}:0"),
            (IndicatorKind::Domain, true) => format!("not-{value}"),
            (IndicatorKind::Domain, false) => format!("{value}.au"),
            (IndicatorKind::Substring, _) => format!("{head}_{tail}"),
            (IndicatorKind::Hash | IndicatorKind::Uuid | IndicatorKind::KeyId, true) => {
                let (kept, last) = value.split_at(value.len() - 1);
                format!("{kept}{}", if last == "2" { 3 } else { 2 })
            }
            _ => format!("{value}0"),
        }
    }
}
