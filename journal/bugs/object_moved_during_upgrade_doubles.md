# An object that is moved during the upgrade doubles (open)

**Found by** the tester of upgrades (a model), once.

**How it showed.** Format 4 indexed an object in a bucket with versions. It was moved while the node was down for the upgrade. A complete answer then had 10 lines for its 5, and they paged twice.

**Cause.** Not traced. Format 4 wrote no row by which a moved object is found.

**Fix.** None was tried.

**Test.** None.
