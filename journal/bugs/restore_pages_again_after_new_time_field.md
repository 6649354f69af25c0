# After a change of a source's times, a restore makes a sliding export page again

**Found by** a tester (a model).

**How it showed.** An export alerted, and its lines then got other times from `--time-field`, `--date-order` or an upgrade. It was backed up, and slid. After a restore, the lines that it had kept paged under new IDs.

**Cause.** A lost entry's lines are known by its alerts, of which `in_alerts` in `identity/saved.rs` keeps those within the entry's present times. It allows only for [another zone](restore_pages_again_after_new_zone.md).

**It stands.** No fix has been tried. Dropping that test would let the alerts of other texts stand for new lines. The alerts' texts would have to be dated by today's settings.

**Test.** `known_issue_nor_does_one_repeat_alerts_of_an_earlier_time_field`, which is expected to fail.
