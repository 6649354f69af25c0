//! Which of many fields a record may have, found in one pass instead of a lookup for each.

use crate::nodes::signature_of;
use crate::{FieldPath, Record};

/// Gives each field a bit. Fields may share one, so a set bit means only "perhaps".
pub struct FieldBits {
    by_signature: Box<[u8; 1 << 16]>,
    given: usize,
}

impl Default for FieldBits {
    fn default() -> Self {
        Self { by_signature: vec![0; 1 << 16].try_into().expect("the length is right"), given: 0 }
    }
}

impl FieldBits {
    /// The field's bit. The lowest stands for all fields that were never added.
    pub fn add(&mut self, path: &FieldPath) -> u64 {
        let bit = &mut self.by_signature[usize::from(signature_of(path.as_str().as_bytes()))];
        if *bit == 0 {
            *bit = 1 + (self.given % 63) as u8;
            self.given += 1;
        }
        1 << *bit
    }

    /// Has the bit of every added field for which [`Record::get`] gives a value.
    #[inline]
    pub fn of(&self, record: &Record<'_>) -> u64 {
        let Some(signatures) = record.signatures() else { return u64::MAX };
        signatures.iter().fold(0, |bits, &signature| bits | 1 << self.by_signature[usize::from(signature)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Parser;

    #[test]
    fn a_field_that_can_be_read_has_its_bit() {
        let paths = ["a.b", "EVENTID", "list", "x.y.z", "absent", "a.bc"].map(FieldPath::new);
        let mut bits = FieldBits::default();
        let masks = paths.each_ref().map(|path| bits.add(path));
        let mut parser = Parser::default();
        let record = parser.parse_line(br#"{"a":{"b":1},"EventID":2,"list":[3,4],"x.y":{"z":null}}"#);
        assert_eq!(masks.map(|mask| bits.of(&record) & mask != 0), [true, true, true, true, false, false]);
    }
}
