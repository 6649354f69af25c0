# Two documented readings gave a silent zero

**How it showed.** `"\Temp\"` did not find `C:\Temp\a.exe`, nor `2001:db8::1` the text `2001:db8::1:443`, and neither said why. A sweep for
`\AppData\Temp\a.exe` was an all-clear too.

**Cause.** A term's edge applied even after a folder's separator, and the longer text is another valid address.

**Fix.** An end at a folder's separator is open, in searches, sweeps and rules written as queries. Such rules now match what their authors meant.
The address is still open: an empty answer says so if the other reading finds lines. Finding it would need every stored index to hold both readings,
and would give hits for addresses that are not in the logs.

**Test.** `a_folder_is_found_inside_a_path` and `known_issue_silent_zero_by_definition` in `crates/query/tests/query/published.rs`;
`a_term_that_misses_only_by_its_edge_gets_a_hint` in `crates/cli/tests/end_to_end/hints.rs`.

**What failed.** At first the folder only got a hint, which neither sweeps nor answers with other hits have. A hint from the query alone would have come
with every absent IPv6 address. The further search gives none for an address if it would take a long scan.
