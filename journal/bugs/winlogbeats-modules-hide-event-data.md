# Rules saw none of the data that Winlogbeat 7's modules rename

Found by a tester of the clients and connectors, a model, on 1f39d0f.

**How it showed.** Sysmon events were recognised, but `Image|endswith` never fired and an exclusion on `Image` never held.

**Cause.** The modules move `winlog.event_data.Image` to `process.executable`, and so on. Rules looked only at the first place.

**Fix.** `windows_layout.rs` lists the second places, after the module's public script. `User` is put together again, and `Initiated` read from the direction.

**Test.** `sysmons_data_is_found_where_winlogbeats_module_moves_it`.

**Hashes.** The module splits `Hashes` into `hash.md5` and the like. A pattern's `MD5=` now picks the field, and one without a kind is tried on all four (`split_hashes.rs`).
Their order is lost, so a pattern that spans two hashes cannot match. Tests: `hashes_split_by_winlogbeat` and `a_split_hash_meets_the_rules_that_it_met_in_sysmons_list`.
Winlogbeat 8 has them under `process` or `file`, as a tester of the fixes, a model, found: `hashes_are_found_under_the_process_or_the_file`.
