//! The query language, the one matcher that search and rules share, and exact aggregates. No I/O.

mod aggregate;
mod ascii;
mod compute;
mod display;
mod either_way;
mod expr;
mod feed_entry;
mod formula;
mod input;
mod listed;
mod lookup;
mod matcher;
mod parse;
mod pattern;
mod pipeline;
mod prefilter;
mod regex_size;
mod required;
mod scan;
mod spellings;
mod subsearch;
mod sweep;
mod target;
pub mod text;

pub use aggregate::{
    Choice, CountedField, FieldCounts, LineCount, MEMORY_LIMIT, Partial, Readings, TooLarge, Unsettled,
    ValueCount, exact_field, project, project_exactly, project_field,
};
pub use aggregate::{Finish, Unfinished};
pub use compute::{LineContext, Origin, TooMuchComputed};
pub use expr::{Comparison, Expr, Leaf, LineStep, Relation, Test, TimeUnit, UrlPart};
pub use feed_entry::FeedEntry;
pub use formula::{Addition, Formula};
pub use input::Input;
pub use listed::{ListUse, Lists, Members};
pub use lookup::{ChunkPlace, Lookup, LookupTable, TableBuilder, UnreadChunk, rehearse};
pub use matcher::{Computation, ComputationBuffers, Interner, InvalidRegex, Matcher, SharedLists};
pub use matcher::{IndicatorMatcher, SweepBuffers};
pub use parse::{MAX_NESTING, MAX_QUERY_BYTES, ParseError, hints, parse, parse_duration};
pub use parse::{
    Outline, first_call, hints_on_optional_terms, outline, parse_new_rule, parse_saved_rule, quote,
};
pub use parse::{ScheduledQuery, may_have_lists, may_have_subsearches, parse_bound, subsearches};
pub use pattern::{Edge, Part, Pattern};
pub use pipeline::{Aggregate, Delta, Function, Key, Measure, Pipeline, Query, RowOperator, SortKey};
pub use pipeline::{NEEDS_UPGRADE, Row};
pub use regex_size::MAX_REGEX_BYTES;
pub use required::{Literal, Required};
pub use scan::{Scan, ScanBuffers};
pub use spellings::{Spellings, Variation};
pub use subsearch::Bindings;
pub use sweep::{Indicator, IndicatorList, ListError, MAX_INDICATORS, Rejected, list_text, refang, shapes};
pub use target::Target;
