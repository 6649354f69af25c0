# Under `--overwrites replace`, a list's hunt alerts twice on a line that a copied and trimmed log has in both files

**Found by** a tester (a model).

**How it showed.** Under `--overwrites replace` a log is copied to `app.log.1` and trimmed. line-identity says that the lines which stay show in both files and "alert once", as they do for a rule. A watched list's hunt gives such a line two alerts with different IDs (P164). Control: the default, `keep`.

**Cause.** A hunt judged each file by its own history, also where two files show one line.

**Fix.** Under `replace`, two parts of one log whose times share more than an instant show the same lines. The hunt alerts for one of each pair, and records the other without an alert, so that the log's next version does not raise it.

**Test.** `a_hunt_alerts_once_on_a_line_that_a_trimmed_log_shares_with_its_copy`.

**Cost.** None. A line without a time still alerts in both files, and so does one whose log gets a new version between the entry's commit and its hunt's search.
