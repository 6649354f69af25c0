//! Compiles detection rules and matches them against records.
