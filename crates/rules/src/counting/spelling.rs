//! Names the group that holds all the values which `=` takes for one, such as `admin` and `Admin`.

use spoor_query::text::{Mac, fold, parse_address, to_ip};

use super::{Counting, Reading};

/// It ends the last part of its key, which is where groups have their reading.
pub const ANY_SPELLING: &str = "any spelling";

/// The same for values that are equal.
pub fn plain_spelling(value: &str) -> String {
    let address = parse_address(value.as_bytes()).map(|it| to_ip(it).to_string());
    address.or_else(|| Some(Mac::parse(value.as_bytes())?.digits().to_owned())).unwrap_or_else(|| fold(value))
}

impl Counting {
    pub(crate) fn is_joint(&self, key: &[String]) -> bool {
        key.get(self.group_by.len()).is_some_and(|it| it.ends_with(ANY_SPELLING))
    }

    /// Under the same reading.
    pub(crate) fn joint_key(&self, key: &[String]) -> Vec<String> {
        let last = match key.get(self.group_by.len()) {
            Some(last) if self.is_joint(key) => last.clone(),
            Some(reading) => format!("{reading}, {ANY_SPELLING}"),
            None => ANY_SPELLING.to_owned(),
        };
        self.values_in(key).iter().map(|it| plain_spelling(it)).chain([last]).collect()
    }

    /// The key of the same group, joint or not, under this reading.
    pub(crate) fn key_under(&self, reading: Reading, key: &[String]) -> Vec<String> {
        let own = reading.key(self.values_in(key));
        if self.is_joint(key) { self.joint_key(&own) } else { own }
    }

    /// Whether its group may have to be counted with another.
    pub(crate) fn needs_joining(&self, key: &[String]) -> bool {
        self.is_joint(key) || key.iter().take(self.group_by.len()).any(|it| *it != plain_spelling(it))
    }
}
