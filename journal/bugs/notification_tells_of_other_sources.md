# Notifications and alerts told a limited token of other things

**How it showed.** The reply to a notification said whether a prefix was a source that the token may not see. Its alerts also named every destination.

**Cause.** Neither looked at the token's sources.

**Fix.** A limited token's notification reaches only its own sources, and its alerts have no `delivery`.

**Test.** `crates/cli/tests/operation/access.rs`, `notifications_and_alerts_tell_a_limited_token_of_nothing_else`.
