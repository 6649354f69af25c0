# Under `--overwrites replace`, a list's hunt alerts twice on a line that a copied and trimmed log has in both files

**Found by** a tester (a model).

**How it showed.** Under `--overwrites replace` a log is copied to `app.log.1` and trimmed. line-identity says that the lines which stay show in both files and "alert once", as they do for a rule. A watched list's hunt gives such a line two alerts with different IDs (P164). Control: the default, `keep`.

**Cause**, as far as it was traced by reading the code of the time: alerts/src/hunting/recording.rs:146-160 judges each file that a hunt finds by its own history, also where two files show one line (by reading).

**It stands.** No fix has been tried.

**Test.** `known_issue_a_hunt_alerts_once_on_a_line_that_a_trimmed_log_shares_with_its_copy`, which is expected to fail.
