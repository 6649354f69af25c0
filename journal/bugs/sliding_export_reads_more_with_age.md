# A sliding export reads more of the index the older it is

**Found by** a tester of the fixes, a model.

**Showed.** With a rule that matches every line, the 10th upload took 23 reads of the index and the 50th 103. Answers and alerts are right.

**Cause.** Probably that each version lists the alert batches of all earlier ones, and reads them to know which of its matches are recorded.

**Open.** `known_issue_sliding_export_reads_more_with_age`. No fix was tried: a batch that is dropped too early makes old lines page again.
