//! Merging, retention and collection of unused objects.
