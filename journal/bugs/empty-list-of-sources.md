# `"sources": []` gave a complete answer with no lines

Suspected by a tester, a model.

**Cause.** An empty list meant no source, while a client that sends one most likely means that it chose none to limit the search to.

**Fix.** Searches, explanations, sweeps and backtests refuse it with 400, as creating a token does. Taking it for all sources would widen the search of a client whose own filter left none.

**Test.** `an_empty_list_of_sources_is_refused`.
