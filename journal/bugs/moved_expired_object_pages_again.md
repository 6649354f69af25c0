# An object whose lines had expired paged again when it was moved

**Found by** the tester of the operator's tools (a model).

**How it showed.** Moving, joining or compacting files past the retention delivered all their alerts again.

**Cause.** An entry lost the clue of its opening when it expired, and a joined file looked only for parts with lines.

**Fix.** The clue stays as long as the entry. A joined file recalls the alerts of the expired parts that cover its lines.

**Test.** `files_whose_lines_have_expired_do_not_alert_again_when_they_are_moved_joined_or_compacted` in `indexer/tests/histories/spent.rs`.

**Cost.** One more ledger row for each expired object that is remembered.
