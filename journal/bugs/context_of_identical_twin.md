# The lines around a line were those of its identical twin

**Found by** the review of known issues (a model), as the second half of K32.

**How it showed.** If several versions of a file have a line of one number, time and text, an alert opened the present version, and every gone twin the same old one.

**Cause.** No request could name a version.

**Fix.** A gone line carries a `version`. An alert needs no new field: the ledger lists each version's batches of alerts. `/context` takes either, and only to break a tie, since a version that is indexed again gets another ID.

**Test.** `identical_lines_and_their_alerts_each_have_their_own_context`, and `history.test.js` in a browser.

**Cost.** An alert's context looks the alert up first.
