//! The node that a client asks: it picks the snapshot, hands out the work and puts the answer together.

mod answer;
mod backlog;
mod cost;
mod cover;
mod coverage;
mod filtering;
mod gather;
mod gone;
mod known_sources;
mod merge;
mod misreadings;
mod outages;
mod outlet;
mod question;
mod recall;
mod repeats;
mod routes;
mod session;
mod undecoded;
mod upgrades;
mod zones;

pub use answer::answer;
pub use cover::Cover;
pub use gather::Gather;
pub use known_sources::KnownSources;
pub use outlet::{Events, Outlet};
pub use question::{Question, check_rights, source_named};
pub use recall::Recall;
