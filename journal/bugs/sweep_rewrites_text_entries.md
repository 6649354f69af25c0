# A sweep rewrote `text:` entries

**How it showed.** A user agent with `(at)` and `(dot)` in it reported 0.

**Cause.** Fangs were restored in every entry, and spaces closed in the whole list.

**Fix.** Both leave what follows `text:` alone.

**Test.** `text_entries_are_taken_letter_for_letter` in `crates/query/tests/query/planted.rs`.
