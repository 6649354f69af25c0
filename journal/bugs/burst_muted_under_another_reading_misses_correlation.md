# A burst in two spellings did not reach a correlation after an earlier file had alerted under another reading

**Found by** a developer (a model), by reading.

**How it showed.** One file made `ann` alert under the shipper's fields. The next had `ann` and `ANN` in its lines' own fields, and a correlation of such bursts never heard of that.

**Cause.** A spelling's alert muted the joint groups of all readings, and a muted group finds nothing.

**Fix.** It mutes only the joint group of its own reading. Under the others it holds back just the alert.

**Test.** `so_does_one_in_two_spellings_after_an_earlier_file_has_alerted_under_another_reading`.

**Cost.** A rule with several readings and spellings remembers all its bursts among the last 65,536, and not only the joint ones. A node of 0.5.0 that takes such a rule over does not know those, and may page the burst again.
