# A longer retention brought a file back without its copy

**Found by** the tester of the operator's tools (a model).

**Showed.** An object in its second version expired and came back. Deleting it then lost its lines.

**Cause.** A new reading got a copy only if the entry before it had one, and an expired entry has none.

**Fix.** It also gets one if that entry's stream needed one, which expiry keeps.

**Test.** `a_copy_comes_back_with_its_expired_file` in `cli/tests/end_to_end/organisation.rs`.
