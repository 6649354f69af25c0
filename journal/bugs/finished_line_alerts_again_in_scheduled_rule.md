# A line that was indexed half written alerted twice under a scheduled rule

**Found by** a tester (a model).

**How it showed.** A writer stopped inside a line for over 30 s. The half alerted, and the whole line alerted again when it was finished.

**Cause.** The finished line reopened its period, and lines were paired with earlier alerts only by their whole text.

**Fix.** An earlier alert whose own line is no longer in the answer stands for the line with its file and number that starts with its text. Rows that `sort` or `fields` make are not paired so.

**Test.** `a_line_that_alerted_half_written_does_not_alert_again_when_it_is_finished`.
