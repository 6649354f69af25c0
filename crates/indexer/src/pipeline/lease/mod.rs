//! Takes leases while this node has room for them.

pub(super) mod breadcrumbs;
pub(super) mod out_of_sight;
pub(super) mod worker;
