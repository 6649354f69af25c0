//! The query language, its matcher and its aggregates.
