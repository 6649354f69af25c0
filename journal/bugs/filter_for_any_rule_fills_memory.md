# A filter for every rule filled memory

**Showed.** An allow-list of 20,000 values over 1,500 rules took a node past 4 GB.

**Cause.** The filter was copied into each rule's expression.

**Fix.** Rules share one matcher for it. The rule and its filters must hold together, either decoded or as written, as
before.

**Test.** `a_filter_is_held_once_however_many_rules_it_applies_to` in `rules/tests/memory.rs`.

**Limits.** A backtest still copies it for each rule, and is refused if that does not fit.
