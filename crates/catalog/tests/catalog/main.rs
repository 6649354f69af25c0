//! The catalog through its public interface, on paused time.

mod backups;
mod census;
mod commands;
mod failover;
mod fixture;
mod format;
mod half_broken;
mod histories;
mod large;
mod narrow_link;
mod proviso;
mod storage;
mod succession;
mod zones;
