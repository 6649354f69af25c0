//! S3 as it is: accounts, regions, throttling and its reasons for refusing.
//!
//! `object_store` makes the requests and reads the replies, except those for `ranges`. Between them and the network,
//! `service` addresses, signs and sends them, with what `cloud` grants. Requests to Azure and Google take the same way,
//! and `crate::azure` and `crate::google` have only what differs.

mod access_point;
mod broker;
mod chains;
mod classes;
mod client;
mod cloud;
mod connection;
mod endpoint;
mod head;
mod machine_role;
mod marks;
mod overtake;
mod pool;
mod pools;
mod profile;
mod ranges;
mod refusal;
mod renewed;
mod secret;
mod service;
mod sign;
mod silence;
mod socket;
mod spares;
mod sts;
mod uploads;
mod versions;

pub(crate) use access_point::AccessPoint;
pub use client::http_client;
pub use cloud::{Cloud, Grant};
pub(crate) use cloud::{INSTANCE_CREDENTIALS, untrusted};
pub(crate) use endpoint::origin_of;
pub(crate) use marks::{RESERVED, RESERVED_IN_PATHS, respell};
pub use pools::Pools;
pub(crate) use ranges::{Ranges, Reply};
pub(crate) use refusal::causes;
pub use refusal::{Refusal, RefusalKind};
pub(crate) use renewed::Fetched;
pub(crate) use secret::{Secret, TokenConnector, token_from};
pub(crate) use service::no_retries;
pub use silence::Arrivals;
pub(crate) use silence::Sending;
pub use versions::KeyHistory;
