# A garbled file keeps a held verdict of a changed rule waiting

**Found by** the tester of alerts (a model).

**Showed.** With undecoded text of the window's time in the source, a removed rule's held verdicts never came. After an edit they came, but `not_judged` went on counting them.

**Cause.** Likely that a [debt](../verdicts-that-wait.md) needs a whole search, and `node/src/older_lines.rs` takes the gap of undecoded text for one that will pass.

**Still open.** No fix was tried, and it has no test. Such gaps should be passed over, as those of failed files are, since no rule was shown that text. Dismissing the file should end the wait.

**Cost.** None, since nothing was changed.
