# A dismissed local file fails again when it is delivered again

**Found by** a tester of the operator's tools (a model).

**How it showed.** Failed local files were dismissed and then replaced with the same bytes. Answers were partial again. No line is lost.

**Cause.** A local file's digest was compared with its entry's only if it continued that entry's text. A failed file has none.

**Fix.** It is compared too if the entry is a dismissed failure.

**Test.** `a_dismissed_local_file_stays_dismissed_when_delivered_again`.

**Cost.** None.
