# One stuck file holds verdicts with no end

**Showed.** While a source lags, every `lt` or average rule that reads it gives no verdict. A rule with no `sources` reads them all, so a
backfill or a source that cannot be listed holds rules that have nothing to do with it. `held_seconds` shows it.

**Cause.** A pending file may hold matches that would undo the verdict, and nothing tells which rules it bears on until it is read.

**Mended in part.** A source that is declared to be of a kind that the rule cannot match holds nothing (`RuleSet::may_reach`).
Test: `a_ceiling_does_not_wait_for_a_source_that_is_declared_to_be_of_another_kind`.

**No fix is possible** for the other sources. A file's date does not bound its lines' times, as a wrong zone or clock dates them ahead, so later windows are not safe from it. Take two clusters whose one unread file differs: in one it holds three more matches of the window, and in the other none.
Until it is read they look the same, so any verdict before then is false in the first. The alarm `SpoorCountingHeld` fires after ten minutes, and
a file that fails is no longer pending. A limit on the hold would raise false alerts. So, more rarely, would waiting only for sources that have given the rule a match.
The verdicts come once the lag ends, and `sources` in the rule avoids the wait.

**Test.** `a_stuck_file_holds_a_verdict_that_it_could_undo_unless_the_rule_leaves_its_source_out`, in `crates/alerts/tests/alerts/counting/cases.rs`.
