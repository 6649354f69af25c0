# A sweep searched for what wraps a pasted list

**How it showed.** A Markdown fence gave the entry `json`, and a sheet's first line `sep=`. JSON with a trailing comma gave its keys as entries, and lost a text value such as a mutex.

**Cause.** These lines were read as free text, in which what follows a colon is a remark.

**Fix.** Fences and brackets are passed over, and a line that is one member of an object is read as in whole JSON. A key that is a file name is an entry in both.

**Test.** `what_wraps_a_pasted_list_is_no_entry` in `crates/query/tests/query/published.rs`.
