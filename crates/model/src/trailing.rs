//! Lets a value that is encoded by position grow at its end.

use serde::{Deserialize, Deserializer, Serialize};

/// The last part of a value that is stored or sent, which earlier releases neither write nor read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Trailing<T>(pub T);

impl<T: Default + PartialEq> Trailing<T> {
    pub fn is_default(&self) -> bool {
        self.0 == T::default()
    }
}

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for Trailing<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).unwrap_or_default()))
    }
}
