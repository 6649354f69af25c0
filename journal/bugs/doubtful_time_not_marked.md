# Doubtful times were not marked

**Showed.** A first word like a zone, the repeated autumn hour and old syslog's year passed for facts.

**Cause.** A time was sure unless its zone was unknown or ambiguous.

**Fix.** Each is a guess with its own advice. A doubt is now stored with a section, so the lines that continue one keep
it.

**Test.** `what_cannot_be_known_is_marked` in `records/tests/reading/own_times.rs`.
