//! What happens in each drill, beside the steady load.

pub mod counting;
pub mod moves;
pub mod races;
pub mod rotation;
pub mod troubles;
