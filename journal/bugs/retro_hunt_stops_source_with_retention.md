# After any retro-hunt, a source with a retention was never indexed

**Found by** a tester of the operator's tools (a model).

**How it showed.** A list had once been added with `--retro`. A bucket that was then added with `--retention`, and held one older object, failed every listing, so its new files never alerted.

**Cause.** The fence of the lists refused every entry that named the commit it was read by and an older version of the lists. The entry of an object that is too old to read has no lines, and no version.

**Fix.** The fence keeps out only lines that are new to the ledger. An entry without lines passes, and so does one that only moves, since a hunt finds the same lines in either place.

**Test.** `the_fence_of_lists_keeps_out_only_lines_that_are_new_to_the_ledger`.
