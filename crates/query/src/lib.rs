//! The query language, the one matcher that search and rules share, and exact aggregates. No I/O.

mod expr;
mod pattern;
pub mod text;

pub use expr::{Comparison, Expr, Leaf, Relation, Test, TimeUnit};
pub use pattern::{Edge, Part, Pattern};
