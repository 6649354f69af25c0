//! Stand-in store, log generator, oracle, benchmarks and promise checker.
