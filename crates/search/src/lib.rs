//! Runs a query across nodes and worker processes.
