//! Distinct dated lines are shown once and alert once, whatever the usual tools do to their logs, and while nodes are
//! killed or behind. And what real writers of Parquet wrote is read as they meant it.

mod formulas;
mod logrotate;
mod mirrors;
mod parquet;
mod programs;
mod python;
mod rolling;
mod trial;
