//! Puts in place of a query's subsearches the values that they gave. Whoever runs the query runs those first.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::text::{Mac, Network};
use crate::{Pattern, Test};

/// By the text of each subsearch, its values.
pub type Bindings = BTreeMap<String, Arc<[String]>>;

impl Test {
    /// Equal to a value that a search gave. An address is so in any spelling, and nothing in it is a wildcard.
    pub fn equal_to(value: &str) -> Self {
        if let Some(network) = Network::parse(value).filter(|_| !value.contains('/')) {
            return Self::Network { network, whole: true };
        }
        match Mac::typed(value).filter(|mac| !value.eq_ignore_ascii_case(mac.digits())) {
            Some(mac) => Self::Mac { mac, whole: true, is_bare: false },
            None => Self::Pattern(Pattern::whole(value)),
        }
    }
}
