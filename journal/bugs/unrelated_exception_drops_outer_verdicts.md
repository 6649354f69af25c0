# An edit of an unrelated exception dropped a correlation's verdicts

**Found by** the tester of alerts (a model). No release had it.

**Showed.** Under an `lt` correlation over an `lt` rule, a filter that matched no line was saved, and edited after one verdict. Two of five groups alerted.

**Cause.** Two searches gave the same finding. The first one's was kept, and then dropped as of other filters, so the rule's own finding seemed to be filtered out.

**Fix.** The one that is kept takes the later search's place, and with it those filters.

**Test.** `a_finding_that_searches_gave_under_two_filters_keeps_its_verdict`.

**Cost.** None.
