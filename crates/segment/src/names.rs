//! What one writer calls its objects. Consecutive names take almost no room in the catalog.

use spoor_model::{Environment, ObjectId, Seq};

pub struct Names {
    /// The start of `reserved` names that fit between those of other writers.
    first: u64,
    reserved: u64,
    /// The start of any further ones.
    fresh: ObjectId,
}

impl Names {
    pub fn fresh(environment: &Environment, born: Seq) -> Self {
        Self { first: 0, reserved: 0, fresh: ObjectId::signed(environment, born) }
    }

    pub fn starting_with(self, first: u64, reserved: u64) -> Self {
        Self { first, reserved, ..self }
    }

    pub fn nth(&self, number: u64) -> ObjectId {
        let start = if number < self.reserved { self.first } else { self.fresh.random };
        ObjectId { random: start.wrapping_add(number), ..self.fresh }
    }
}
