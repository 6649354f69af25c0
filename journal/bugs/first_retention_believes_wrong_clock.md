# The first retention believed a wrong clock

**Found by** the tester of the operator's tools (a model).

**How it showed.** A restart with the clock a year ahead, just after the first retention was set, expired everything.

**Cause.** The retention clock was stored only while a source had a retention. It began at the latest commit, which the wrong clock had dated.

**Fix.** It is always stored, at one commit in ten minutes, and until then stands at the first source's adding. A new source's bound goes by it too. After an upgrade of an index that had no such clock, expiry therefore waits for up to a day.

The first try took `_audit` for the first source. That is dated 1970, so nothing expired for a day, and eight tests said so.

**Test.** `neither_a_first_retention_nor_a_new_source_believes_a_wrong_clock` in `crates/upkeep/tests/retention.rs`.
