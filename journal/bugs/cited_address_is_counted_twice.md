# A cited address was counted twice

**Found by** a tester (a model).

**Showed.** An address that stood for many cited URLs had twice its lines in a sweep.

**Cause.** The probe and the reader of blocks each decided whether the index counts an indicator, and differed on a URL that is only a host.

**Fix.** Both ask `Compiled::counted_address`.

**Test.** `an_address_that_stands_for_many_cited_urls_is_counted_once` in `search/tests/cluster/answers.rs`.
