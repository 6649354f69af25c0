//! The index format: building, probing and merging segments.
