//! The record of what is indexed, kept in the bucket.
