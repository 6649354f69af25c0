# A sweep took `text:` for a URL's scheme

**How it showed.** The entry `text://files/share/` was not found in a line that held `//files/share/a`.

**Cause.** No label was taken before `//`.

**Fix.** `text:` is a label there too.

**Test.** `text_that_starts_with_two_slashes_is_no_url` in `crates/query/tests/query/published.rs`.
