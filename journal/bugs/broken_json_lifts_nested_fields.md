# Broken JSON lifted nested fields to the top

**Showed.** `target.user` answered to `user`, and a nested date became the time.

**Cause.** The search for JSON inside a line also ran on a broken document.

**Fix.** It does not, and an object inside a broken one keeps its path.

**Test.** `broken_json_keeps_nested_fields_at_their_paths` in `records/tests/reading/own_fields.rs`.
