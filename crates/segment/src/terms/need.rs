//! What a block must have in the index to be worth reading.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use spoor_query::text::Network;

use super::addresses::{has_few_members, member_ranges, network_ranges};
use super::is_short_term;
use crate::key::{Key, Keys, Table};
use crate::term_keys::TermKeys;

/// A guess at how few blocks a lookup gives, from the shape of its text. Greater is rarer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rarity {
    Numbers,
    Fragment,
    Noise,
    Word { bytes: u8 },
    Network,
    Chain { rank: u8, tokens: u8 },
    Value,
    Address,
    Mac,
    Identifier { variety: u8 },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lookup {
    Terms(u64, u64),
    Numbers(Key, Key),
    /// Its blocks, and those of its neighbours if it is narrower than the networks that are indexed.
    Network(Network),
    /// Each of its few addresses.
    Members(Network),
    ShortId(u32),
}

impl Lookup {
    /// How many addresses it asks for, if it only narrows what a network's own lookup gives.
    pub fn member_keys(&self) -> usize {
        if let Self::Members(network) = self
            && !network.is_single()
        {
            1 << (128 - network.prefix())
        } else {
            0
        }
    }

    pub fn ranges(&self, term_keys: TermKeys) -> Vec<(Table, Keys)> {
        match *self {
            Self::Terms(first, last) => {
                let (table, term_keys) = match is_short_term(first) {
                    true => (Table::ShortTerms, TermKeys::Short),
                    false => (Table::Terms, term_keys),
                };
                term_keys.ranges(first..=last).into_iter().map(|keys| (table, keys)).collect()
            }
            Self::Numbers(first, last) => vec![(Table::Numbers, first..=last)],
            Self::ShortId(key) => vec![(Table::ShortIds, key.into()..=key.into())],
            Self::Network(network) => network_ranges(network),
            Self::Members(network) => member_ranges(network),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Need {
    Anything,
    Lookup(Lookup, Rarity),
    /// The rarest first.
    All(Vec<Need>),
    /// No block at all, if empty.
    Any(Vec<Need>),
}

impl Need {
    pub fn term(term: u64, rarity: Rarity) -> Self {
        Self::terms(term..=term, rarity)
    }

    pub fn terms(terms: RangeInclusive<u64>, rarity: Rarity) -> Self {
        Self::Lookup(Lookup::Terms(*terms.start(), *terms.end()), rarity)
    }

    pub fn numbers(keys: Keys) -> Self {
        Self::Lookup(Lookup::Numbers(*keys.start(), *keys.end()), Rarity::Numbers)
    }

    pub fn network(network: Network) -> Self {
        if network.is_single() {
            return Self::Lookup(Lookup::Members(network), Rarity::Address);
        }
        // They take many requests, so they rank last and are asked for only if many blocks remain.
        let members =
            has_few_members(network).then_some(Self::Lookup(Lookup::Members(network), Rarity::Fragment));
        Self::all([Self::Lookup(Lookup::Network(network), Rarity::Network)].into_iter().chain(members))
    }

    pub fn all(needs: impl IntoIterator<Item = Self>) -> Self {
        let mut flat = Vec::new();
        for need in needs {
            match need {
                Self::Anything => {}
                Self::All(inner) => flat.extend(inner),
                other => flat.push(other),
            }
        }
        flat.sort_by_cached_key(|need| Reverse(need.rarity()));
        flat.dedup();
        flat.truncate(CONJUNCTS_MAX);
        match flat.len() {
            0 => Self::Anything,
            1 => flat.remove(0),
            _ => Self::All(flat),
        }
    }

    pub fn any(needs: impl IntoIterator<Item = Self>) -> Self {
        let mut flat = Vec::new();
        for need in needs {
            match need {
                Self::Anything => return Self::Anything,
                Self::Any(inner) => flat.extend(inner),
                other => flat.push(other),
            }
        }
        if flat.len() == 1 { flat.remove(0) } else { Self::Any(flat) }
    }

    fn rarity(&self) -> Rarity {
        match self {
            Self::Anything => Rarity::Numbers,
            Self::Lookup(_, rarity) => *rarity,
            Self::All(needs) => needs[0].rarity(),
            Self::Any(needs) => {
                needs.iter().map(Self::rarity).min().unwrap_or(Rarity::Identifier { variety: u8::MAX })
            }
        }
    }

    pub fn lookups(&self) -> usize {
        match self {
            Self::Anything => 0,
            Self::Lookup(..) => 1,
            Self::All(needs) | Self::Any(needs) => needs.iter().map(Self::lookups).sum(),
        }
    }

    /// A conjunction gives just its first member, unless none is likely to be rare.
    pub fn first_lookups<'a>(&'a self, into: &mut Vec<&'a Lookup>) {
        match self {
            Self::Anything => {}
            Self::Lookup(lookup, _) => into.push(lookup),
            Self::All(needs) if self.rarity() > Rarity::Fragment => needs[0].first_lookups(into),
            Self::All(needs) | Self::Any(needs) => needs.iter().for_each(|need| need.first_lookups(into)),
        }
    }

    pub(crate) fn describe(&self) -> String {
        let list = |needs: &[Self], joiner: &str| {
            let names: Vec<String> = needs.iter().map(Self::describe).collect();
            let counted = names.chunk_by(|a, b| a == b).map(|same| match same.len() {
                1 => same[0].clone(),
                count => format!("{count} × {}", same[0]),
            });
            format!("({})", counted.collect::<Vec<_>>().join(joiner))
        };
        match self {
            Self::Anything => "anything".to_owned(),
            Self::Lookup(Lookup::Members(_), Rarity::Fragment) => "one of its addresses".to_owned(),
            Self::Lookup(Lookup::Network(network) | Lookup::Members(network), _) => network.to_string(),
            Self::Lookup(_, Rarity::Numbers) => "number range".to_owned(),
            Self::Lookup(_, Rarity::Fragment) => "word fragment".to_owned(),
            Self::Lookup(_, Rarity::Noise) => "encoded data".to_owned(),
            Self::Lookup(_, Rarity::Chain { tokens, .. }) => format!("name of {tokens} words"),
            Self::Lookup(_, Rarity::Identifier { .. }) => "identifier".to_owned(),
            Self::Lookup(_, Rarity::Value) => "value of the field".to_owned(),
            Self::Lookup(_, Rarity::Mac) => "MAC address".to_owned(),
            Self::Lookup(_, Rarity::Address) => "dotted numbers".to_owned(),
            Self::Lookup(..) => "word".to_owned(),
            Self::All(needs) => list(needs, " and "),
            Self::Any(needs) => list(needs, " or "),
        }
    }
}

/// Beyond the rarest few, the conditions of a conjunction cost requests and rule out little.
const CONJUNCTS_MAX: usize = 12;
