//! The memory that a query's lookups take for tables that are too large to travel in its job.

use spoor_query::{Addition, Expr, Lookup, Pipeline, RowOperator};

use crate::SearchError;

/// In each worker, and at the coordinator.
const MOST_BYTES: usize = 256 << 20;

fn lookup_in(addition: &Addition) -> Option<&Lookup> {
    if let Addition::Lookup(lookup) = addition { Some(lookup) } else { None }
}

pub fn lookups_on_lines(filter: &Expr) -> impl Iterator<Item = &Lookup> {
    filter.additions().into_iter().filter_map(lookup_in)
}

/// The most that a worker reads.
pub fn bytes_on_lines(filters: &[Expr]) -> usize {
    filters.iter().flat_map(lookups_on_lines).map(Lookup::stored_bytes).sum()
}

pub fn check(filters: &[Expr], pipeline: &Pipeline) -> Result<(), SearchError> {
    let of_step = |step: &RowOperator| match step {
        RowOperator::Add(addition) => lookup_in(addition).map_or(0, Lookup::stored_bytes),
        _ => 0,
    };
    match bytes_on_lines(filters).max(pipeline.steps().iter().map(of_step).sum()) {
        ..=MOST_BYTES => Ok(()),
        bytes => Err(SearchError::TooLarge(format!(
            "the keys and the columns that it looks up take {} MiB, and the limit is {} MiB; output fewer columns",
            bytes.div_ceil(1 << 20),
            MOST_BYTES >> 20
        ))),
    }
}
