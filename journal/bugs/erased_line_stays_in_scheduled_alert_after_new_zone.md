# An erased line stays in a scheduled rule's alerts after its source has been given a zone

**Found by** a tester (a model).

**How it showed.** The plain rule's alert read `(erased)`, and the scheduled rule's kept the password.

**Cause.** The periods to look in were those of the file's present times.

**Fix.** They reach 26 hours further each way, as the search for an equal line does. A section is read only if the catalog's traces of it name the file.

**Test.** `a_line_leaves_a_scheduled_rules_alerts_though_another_zone_has_moved_its_time`.

**Cost.** A dismissal by name looks up two days of each scheduled rule's batches in the ledger. A `--time-field` or `--time-format` that has moved a line further than that still leaves it in those alerts.
