# A node that was cut off took a revoked token

**How it showed.** A request waited on a node that had lost its peers and the store. When the node came back, it made an administrator 20 s after the
request's own token had been revoked.

**Cause.** The token was checked against the node's stale snapshot, and never again.

**Fix.** Each commit of a change carries a *proviso*, the version of its token's register, which the leader checks as it decides. Reads are checked
after they have confirmed their snapshot.

**Test.** `crates/catalog/tests/catalog/proviso.rs`.

**Also.** Confirming the catalog just before the commit was the first idea. It leaves the time that the commit spends waiting for a leader, which is
up to 60 s, and that is this very case. `whoami`, status and metrics still answer from what a cut-off node last heard, since they are needed most
then.
