//! Distinct dated lines are shown once and alert once, whatever the usual tools do to their logs, and while nodes are
//! killed or behind.

mod logrotate;
mod mirrors;
mod rolling;
mod trial;
