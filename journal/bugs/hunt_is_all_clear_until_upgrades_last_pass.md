# A hunt was all-clear until an upgrade's last pass

Found by a tester (a model).

**How it showed.** After an upgrade from 0.4.0, hunts for a domain after a written tab, a hash with spaces and a host of `tcpdump -q` found nothing and were complete, for as long as the last pass took.

**Cause.** The files that await the pass gave only a warning.

**Fix.** `coordinator/upgrades.rs` makes their source and times a gap, from the start of the survey on. It spares a query for lines that has no range, field or negation, and seeks only IPv4 addresses, substrings or words that start with a digit, since no listed form hides those. Only `--skip-last-pass` leaves a warning.

**Test.** `an_answer_that_the_last_pass_could_change_is_partial_for_its_source_and_times`.

**Cost.** Most searches of old times are partial during the pass.
