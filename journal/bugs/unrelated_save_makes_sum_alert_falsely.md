# A save of another rule made a new sum alert falsely

**Found by** the tester of alerts (a model).

**Showed.** A file with an older refund was unreadable for 13 s, and another rule was saved meanwhile. A group whose sum was 70 alerted for `> 100`.

**Cause.** Every save gave every sum its last search at once, so that a removed rule would lose no alert. That ended the 30 s wait of sums that the save left alone.

**Fix.** Only a sum that the save bears on gets its last search: its text, life or switches change, or whether it alerts, or any of those of a rule that reads it.
Going by the saved texts alone would miss a sum that a new reader silences.

**Test.** `a_save_of_another_rule_does_not_end_a_sum_s_wait_for_its_second_search`.

**Cost.** A shard that is several saves behind compiles the rules twice for each.
