# Older lines narrowed a gap

**Found by** a tester of clients and their logs, a model.

**Showed.** A failed file's gap was named as ending at the second page's cursor.

**Cause.** Of two gaps with one source, start and reason, the later page's replaced the earlier.

**Fix.** The one that ends last is kept.

**Tests.** `Older lines does not narrow a gap` in `node/page/test/gaps.test.js`.
