//! Spoor's test bench: everything needed to judge the product from outside.

pub mod generate;
pub mod truth;
