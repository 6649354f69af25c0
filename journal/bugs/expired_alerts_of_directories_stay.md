# A directory's expired alerts kept their text for good

**Found by** the review of known issues (a model).

**How it showed.** An erased line's text stayed in the store and in backups after its alert had expired.

**Cause.** Only the stored matches kept a rewritten log from alerting again.

**Fix.** From format 5 on, they leave hashes as a bucket's do, and are deleted. So are those that format 4 had kept. A backup's place that was pruned past them before keeps its copies.

**Test.** `the_text_of_a_directorys_alerts_expires_too` in `crates/alerts/tests/alerts/expiry.rs`.

**Cost.** A lookup for each expired batch when the duty moves.
