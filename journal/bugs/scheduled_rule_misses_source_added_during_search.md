# A scheduled rule never alerted on a source that was added during its turn

**Found by** a tester (a model).

**How it showed.** A source was added while a rule was searching or queued, and got a live line of that period. Of 80 rules that were due together, none alerted.

**Cause.** A rule's sources were fixed when it was queued, and kept for as long as it had periods to search.

**Fix.** Each search takes the sources of its own start. If a source was split meanwhile, it fails and is tried again.

**Test.** `a_source_that_comes_while_rules_are_searched_or_queued_is_searched_too`.

**Cost.** None.
