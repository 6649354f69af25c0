# A slow rule made sound files fail as hanging

**How it showed.** With a rule of 30,000 regular expressions, a block took over 60 s. Its file stayed failed after the rule was
removed.

**Cause.** Only asking for more input counted as progress.

**Fix.** Every 16 records count, on any thread and in the trial process. That rule is now also refused when it is saved.

**Test.** `a_block_that_takes_many_minutes_is_no_hang_while_its_records_get_done` in `crates/indexer/src/pipeline/index/pass.rs`.

**What failed, or is left.** A file of which 16 records take a minute still fails, and is not tried again when the rules change.
`known_issue_sixteen_slow_records_pass_for_a_hang` shows the first half. The second is by the code: a failure's tag covers only the reading settings.
