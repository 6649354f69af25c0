# A sweep dropped the file name beside a hash

**How it showed.** In the output of `sha256sum`, or a table of names and hashes, only the hashes were searched for.

**Cause.** Once a line held an indicator, the rest of it was remarks.

**Fix.** File names and paths on such a line are entries, and so are the cells under `file` or `filename`.

**Test.** `a_file_name_beside_an_indicator_is_an_entry` in `crates/query/tests/query/planted.rs`.
