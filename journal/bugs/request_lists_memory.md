# A backtest's list of sources took a node past 2 GB

**Found by** a tester of the operator's tools, a model.

**Showed.** `POST /backtests` with 15 million `sources`, in 60 MB, from a reader.

**Cause.** An [earlier fix](json_body_memory.md) bounded three lists by name. The lists of backtests, rules, dismissals and settings had no bound.

**Fix.** Every JSON body is counted before it is parsed, and may hold a million values. The bounds on single lists went.

**Test.** `a_request_of_millions_of_items_is_refused_before_it_is_parsed` in `cli/tests/operation/bodies.rs`. It replaces a test of the three lists, and asks the same of them. A second reader found that it had dropped `"sources": null` and the other calls that take a search, and put them back.
