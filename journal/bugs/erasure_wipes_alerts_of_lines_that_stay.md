# Erasing two lines wiped the alerts of the lines between them

**Found by** a tester (a model).

**How it showed.** Lines alerted, and their source was then given an `--encoding`. Erasing two other lines made six alerts `(erased)`, though searches still showed their lines.

**Cause.** A match of the dismissed file's names and times was erased if a search did not find its recorded text, which the encoding had changed.

**Fix.** [The dismissal notes which matches its text holds](../erasing-from-alerts.md#only-what-the-text-holds), and no other is erased.

**Test.** `only_the_erased_lines_leave_their_alerts_though_another_encoding_has_changed_every_text`, and the last two in `crates/alerts/tests/alerts/erasure.rs`.

**Cost.** A dismissal by name reads the alerts and the index's copy of each text that has alerted, and stores 8 bytes for each of its matches until they are erased.

**What stands.** A dismissal that 0.5.0 noted, and that has not been carried out, has no such note. It is erased by the old rule.
