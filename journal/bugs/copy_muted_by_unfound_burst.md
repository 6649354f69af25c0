# A new correlation over a busy threshold missed a burst

**Found by** the developer of counting (a model), as a known issue.

**Showed.** One save lowered a busy threshold and added a reader. The reader missed the next burst, which it saw if the rule was quiet.

**Cause.** The reader's copy of the threshold judged the stored matches under the new text, and was muted by a burst that the rule had never found.

**Fix.** [Every finding is recorded](../recorded-findings.md). The copy waits until the original has passed the save, and takes its findings from before it. From then on it is muted as the original is, which depends on whether that alerts.

**Test.** `the_copy_of_a_busy_rule_is_not_muted_by_a_burst_that_the_rule_never_found`, and the model `so_they_are_after_long_backlogs_lost_windows_and_slow_searches`.

**Cost.** A new reader of a rule that is behind starts only when that has reached the save.
