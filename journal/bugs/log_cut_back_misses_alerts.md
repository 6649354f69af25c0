# A log that was cut back missed the alerts of lines that it said again

**Found by** the model test.

**Showed.** It passed for an edit, so two new events of its last instant were taken for old ones.

**Cause.** Its shared start was evidence for all its equal lines.

**Fix.** A version that has a text's start in place, lacks some of the rest, and says nothing more from before that text's last instant takes only the start. An edit within the last instant now doubles, which is the safe half of that pair.

**Test.** `a_log_that_is_cut_back_and_says_its_last_line_again_alerts_again` in `indexer/tests/histories/rewrites.rs`.
