# An upgrade pages for an old burst if a newly read line completes it

**Found by** a tester (a model).

**How it showed.** Hours ago, three failures landed live, of which 0.4.0 read the last two as one record, so a threshold of three was not met. The upgrade reads them anew, and pages the on-call for that old burst. Breaks "new matches are historical". Control: a plain rule's new alert for the same lines is historical.

**Cause**, as far as it was traced by reading the code of 0.5.0: not traced.

**It stands.** No fix has been tried.

**Test.** `known_issue_upgrade_pages_for_a_burst_of_long_ago`, which is expected to fail.
