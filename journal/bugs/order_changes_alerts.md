# A burst alerted once for each file of a backfill

**Showed.** Four files of one burst gave one alert oldest first, and four newest first.

**Cause.** An alert muted only the span after its first match.

**Fix.** It mutes every window whose span overlaps its own, on either side.

**Test.** `a_burst_alerts_once_although_its_files_come_newest_first`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** Muting a sequence by its own first step left windows with no alert near them, which
`any_order_of_arrival_finds_every_window` showed. It goes by the window's oldest match.
