# A value between bars ended at its first space

**Found by** the tester of readers and connectors (a model).

**Showed.** `product="Threat Emulation"` found nothing.

**Cause.** A space always ended a bare value.

**Fix.** If bars or tabs part three pairs, a value runs to the end of its cell. At first that held for a line's first pair too, and a property test showed that a client's text could then change `result=failed`. That pair now has both spellings, one as a reading. Of the sample logs, only PowerShell's `HostApplication` changed: it had ended before its arguments.

**Test.** In `records/tests/reading/fourth_edition.rs`: `a_value_is_whole_between_bars_or_tabs_and_in_check_points_brackets`.
