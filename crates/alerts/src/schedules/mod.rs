//! What the catalog holds of each scheduled rule. The rule book starts and ends it, and `scheduling` moves it on.

mod progress;
mod rejudging;
mod status;
mod stretches;

pub(crate) use self::progress::{PREFIX, RuleProgress, exactly, register_of, registers_for};
pub(crate) use self::rejudging::Rejudging;
pub use self::status::ScheduleStatus;
pub(crate) use self::status::{rules_within_rights, statuses};
