# A new sum alerted without refunds that could be read

**Found by** the developer of counting (a model), as a known issue.

**Showed.** A sum of 70 alerted as 120 after one failed search for older lines. Two more ways turned up on reading: a search that only took over 3 s among the quiet rules, and a failure at quite another time in the last two minutes.

**Cause.** "The search has failed" was one flag for the whole rule, and being cut short set it too.

**Fix.** A search that is cut short goes on in its own shard. Just the times that fail twice, 30 s apart, are done without, and for one round. Before a save, the next try is the last, so that removing the rule loses no alert. A rebuild knows which matches were waiting.

Lines that stay unreadable are a look-alike: with a refund or without, all that can be read is the same. Spoor alerts.

**Test.** `a_sliding_sum_heeds_older_refunds_though_its_search_is_slow_or_fails_once`; `a_sliding_sum_does_without_just_the_older_lines_that_stay_unreadable`, which also shows the look-alike.

**Cost.** An alert whose older lines are unreadable is 30 to 60 s later.
