//! The index against a plain scan, on real segments in a store in memory.

mod corpus;
mod damage;
mod filter;
mod formats;
mod indicators;
mod never_too_few;
mod released_bytes;
mod requests;
mod router;
mod router_limits;
mod sections;
mod sightings;
mod summaries;
mod traps;
mod wide_router;
