//! Which of a record's times is the event's, and what a record with none of its own inherits.

mod any_field;
mod continuation;
mod event;
mod habits;
mod locate;
mod older;
mod other_fields;
mod verdict;
mod wall_clock;

pub(crate) use continuation::Carry;
pub(crate) use habits::{learn_date_order, learn_habits};
pub use wall_clock::WallClock;
