//! The dates in a range's keys. In a bucket that was just copied every file is new, and only the dates
//! show where the next one is due: where a series of them ends.

use spoor_model::Timestamp;
use tokio::time::Instant;

use crate::age::Age;
use crate::task::{SECONDS_PER_DAY, date_in};

/// Allows for the day itself, time zones and slow delivery.
const DAYS_UNTIL_OVER: i64 = 3;

/// Keys whose dates never fall.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Series {
    first_day: i64,
    last_day: i64,
    /// Since files were last due for `last_day`.
    pub over: Age,
}

impl Series {
    pub fn of<'a>(keys: impl Iterator<Item = &'a str>, wall: Timestamp, now: Instant) -> Option<Self> {
        let days = keys.map(date_in).collect::<Option<Vec<_>>>().filter(|days| days.is_sorted())?;
        let (first_day, last_day) = (*days.first()?, *days.last()?);
        let over = Timestamp::from_seconds((last_day + DAYS_UNTIL_OVER) * SECONDS_PER_DAY);
        Some(Self { first_day, last_day, over: Age::new(wall.since(over), now) })
    }

    /// Both as one, if `next` carries this on.
    pub fn followed_by(self, next: Option<Self>) -> Option<Self> {
        next.filter(|next| next.first_day >= self.last_day)
            .map(|next| Self { first_day: self.first_day, ..next })
    }
}
