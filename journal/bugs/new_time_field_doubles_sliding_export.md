# A new time field doubled a sliding export

**Found by** the tester of changing files (a model).

**Showed.** Its kept lines paged again.

**Cause.** The old version was compared only if its times came within 26 hours.

**Fix.** Under another reading, a key's last text is always compared.

**Test.** `another_time_field_changes_no_lines_identity` in `indexer/tests/histories/rewrites.rs`.
