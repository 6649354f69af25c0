//! The query language, the one matcher that search and rules share, and exact aggregates. No I/O.

mod aggregate;
mod ascii;
mod compute;
mod display;
mod expr;
mod formula;
mod input;
mod lookup;
mod matcher;
mod parse;
mod pattern;
mod pipeline;
mod prefilter;
mod reference;
mod regex_size;
mod required;
mod scan;
mod sweep;
mod target;
pub mod text;

pub use aggregate::{
    Choice, CountedField, FieldCounts, LineCount, MEMORY_LIMIT, Partial, Readings, TooLarge, ValueCount,
    exact_field, project, project_exactly, project_field,
};
pub use compute::{LineContext, Origin, TooMuchComputed};
pub use expr::{Comparison, Expr, Leaf, LineStep, Reference, Relation, Test, TimeUnit, UrlPart};
pub use formula::{Addition, Formula};
pub use input::Input;
pub use lookup::{Lookup, LookupTable};
pub use matcher::{
    Computation, ComputationBuffers, IndicatorMatcher, Interner, InvalidRegex, Matcher, SharedLists,
    SweepBuffers,
};
pub use parse::{MAX_NESTING, MAX_QUERY_BYTES, ParseError, hints, parse, parse_duration};
pub use parse::{
    Outline, first_call, hints_on_optional_terms, outline, parse_new_rule, parse_saved_rule, quote,
};
pub use parse::{may_have_references, parse_bound, references};
pub use pattern::{Edge, Part, Pattern};
pub use pipeline::Row;
pub use pipeline::{Aggregate, Function, Key, Measure, Pipeline, Query, RowOperator, SortKey};
pub use reference::{Bindings, Members};
pub use regex_size::MAX_REGEX_BYTES;
pub use required::{Literal, Required};
pub use scan::{Scan, ScanBuffers};
pub use sweep::{
    Feed, FeedEntry, FeedOptions, Indicator, IndicatorList, ListError, MAX_INDICATORS, Rejected, list_text,
    refang,
};
pub use target::Target;
