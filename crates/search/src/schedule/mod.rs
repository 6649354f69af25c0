//! Who runs what, and when. Policy only: nothing here does I/O.

pub mod fair;
pub mod giving_way;
pub mod guesses;
pub mod health;
pub mod hedging;
pub mod memory;
pub mod pace;
pub mod placement;
pub mod right_of_way;
pub mod second_opinions;
pub mod turns;
