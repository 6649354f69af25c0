//! The query language, from the text of a query to the lines and rows that it gives.

mod addresses;
mod aggregates;
mod ambiguity;
mod columns;
mod computed;
mod computed_model;
mod costly;
mod decoding;
mod errors;
mod fixture;
mod habits;
mod labels;
mod language;
mod later_stages;
mod list_shapes;
mod neighbours;
mod pipelines_model;
mod planted;
mod published;
mod random;
mod real_logs;
mod short_cuts;
mod sweeps;
