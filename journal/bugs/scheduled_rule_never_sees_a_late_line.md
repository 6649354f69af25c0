# A scheduled rule never saw a late line

**Found by** a tester (a model).

**Showed.** A file that landed after the rule's `delay` raised no alert, and nothing said so.

**Cause.** A period was closed by the lag, which tells when files landed, but it selects lines by their own times.

**Fix.** Each commit notes the times of its live lines. The periods that those touch are searched again, and only what has not alerted is recorded. See [late lines](../late-lines.md).

**Test.** `each_group_of_a_period_alerts_once_however_late_its_lines_and_whoever_runs_the_rule` and three more in `alerts/tests/alerts/scheduling.rs`, and `late_lines_alert_once_though_a_file_has_failed_and_a_backfill_reopens_nothing` in `cli/tests/end_to_end/scheduled_rules.rs`.

**Cost.** While there is a scheduled rule, each commit writes one more ledger row. A period whose lines trickle in is searched once a minute until they stop.
