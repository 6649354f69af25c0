//! Rules, alerts and delivery on a real catalog, over a store that is slow and sometimes fails.

mod book;
mod counting;
mod damage;
mod delivery;
mod erasure;
mod expiry;
mod first_seen;
mod fixture;
mod half_broken;
mod http;
mod hunting;
mod lies;
mod listing;
mod long_lines;
mod lookup;
mod overload;
mod rate_limits;
mod rejections;
mod replay;
mod routing;
mod scheduling;
mod triage;
