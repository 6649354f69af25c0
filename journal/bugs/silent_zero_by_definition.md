# Two documented readings gave a silent zero

**How it showed.** `"\Temp\"` did not find `C:\Temp\a.exe`, nor `2001:db8::1` the text `2001:db8::1:443`, and neither said why. A sweep for
`\AppData\Temp\a.exe` was an all-clear too.

**Cause.** A term's edge applied even after a folder's separator, and the longer text is another valid address.

**Fix.** An end at a folder's separator is open, in searches, sweeps and rules written as queries. Such rules now match what their authors meant.
A last group of 10 to 9999 is read both as a group and as a port, as `10.1.2.3.443` always held two addresses. The index has both keys, so counts
from it stay exact. A block of an earlier edition has only the longer key, and is matched so until the upgrade has indexed it again.

**Cost.** A hunt for `2001:db8::1` also finds a host that really is `2001:db8::1:443`; `f=2001:db8::1` does not. One more key for each such address.

**Test.** `a_folder_is_found_inside_a_path` and `an_ipv6_address_is_found_before_a_short_port` in `crates/query/tests/query/published.rs`;
`a_block_of_an_earlier_release_matches_as_it_was_indexed` in `addresses.rs` beside it; `the_index_counts_an_ipv6_address_before_a_short_port` in
`crates/cli/tests/end_to_end/sweeps.rs`.

**What failed.** At first both only got a hint, which neither sweeps nor answers with other hits have. Asking old segments for the longer
addresses would take 9,990 keys, or their /64, which no router has and which reads every neighbour's blocks. A port of one digit keeps the hint,
since hosts are often numbered `::1:2`.
