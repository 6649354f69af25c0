//! The lists in a request. A short item takes ten times its text, so their number is limited while they are parsed.

use std::fmt;

use serde::de::{Deserialize, Deserializer, Error, SeqAccess, Visitor};

/// Ten times a sweep's indicators, since repeats count once.
const MOST_ITEMS: usize = 1_000_000;

#[derive(Default)]
struct Items(Vec<String>);

pub fn bounded<'de, D: Deserializer<'de>>(list: D) -> Result<Vec<String>, D::Error> {
    Items::deserialize(list).map(|items| items.0)
}

pub fn bounded_or_none<'de, D: Deserializer<'de>>(list: D) -> Result<Option<Vec<String>>, D::Error> {
    Option::<Items>::deserialize(list).map(|items| Some(items?.0))
}

impl<'de> Deserialize<'de> for Items {
    fn deserialize<D: Deserializer<'de>>(list: D) -> Result<Self, D::Error> {
        list.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Items {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of strings")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        while let Some(item) = list.next_element()? {
            if self.0.len() == MOST_ITEMS {
                return Err(A::Error::custom(format!("a list holds at most {MOST_ITEMS} items")));
            }
            self.0.push(item);
        }
        Ok(self)
    }
}
