# A draft that waited was hidden from the lag

**Found by** a tester (a model).

**How it showed.** A local `.a.log` or `a.part` waited for 30 s while the lag stayed near 1 s. A scheduled rule judged its period without those lines, and never alerted on them.

**Cause.** A listing knew only logs and skipped names. A young draft was one of the skipped.

**Fix.** `Drafts::judge` has a third verdict, for a draft that will be read if it lasts. Each range keeps the age of its oldest, which counts in the lag, and is polled meanwhile. The files that are found next start with that age, since any may be what the draft has become.

**Test.** `a_draft_that_waits_counts_in_the_lag_and_leaves_its_age_to_the_file_that_it_becomes`.

**Cost.** Each listing opens a young draft, as it does an old one. Scheduled rules wait while a transfer of text is under way, for as long as a draft may wait.
