# A garbled file keeps a held verdict of a changed rule waiting

**Found by** the tester of alerts (a model).

**Showed.** With undecoded text of the window's time in the source, a removed rule's held verdicts never came. After an edit they came, but `not_judged` went on counting them.

**Cause.** A [debt](../verdicts-that-wait.md) needs a whole search, and `node/src/older_lines.rs` took the gap of undecoded text for one that will pass. A new rule's search for older lines waited likewise.

**Fix.** Such gaps are passed over, as those of failed files are, since no rule is shown that text.

**Test.** `a_verdict_that_needs_a_search_does_not_wait_for_undecoded_text`. It plays the new rule, whose search is the one that debts use.

**Cost.** A test of two minutes.
