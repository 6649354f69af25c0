//! Finds new log files, indexes them and commits the result.
