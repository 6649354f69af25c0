# A dismissed local file fails again when it is delivered again

**Found by** a tester of the operator's tools (a model).

**How it showed.** Failed local files were dismissed and then replaced with the same bytes. Answers were partial again. No line is lost.

**Cause.** Not confirmed. A dismissal passes only to a version that is known to have the same content, and a local file that is replaced
seems not to be known so. In a bucket it holds.

**Fix.** None was tried, for lack of time. Dismiss the file again.

**Test.** `known_issue_a_dismissed_local_file_fails_again_when_delivered_again`.

**Cost.** None.
