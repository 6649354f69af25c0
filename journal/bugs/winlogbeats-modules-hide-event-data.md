# Rules saw none of the data that Winlogbeat 7's modules rename

Found by a tester of the clients and connectors, a model, on 1f39d0f.

**How it showed.** Sysmon events were recognised, but `Image|endswith` never fired and an exclusion on `Image` never held.

**Cause.** The modules move `winlog.event_data.Image` to `process.executable`, and so on. Rules looked only at the first place.

**Fix.** `windows_layout.rs` lists the second places, after the module's public script. `User` is put together again, and `Initiated` read from the direction.

**Test.** `sysmons_data_is_found_where_winlogbeats_module_moves_it`.

**Still open.** `Hashes`, which the module splits into a field for each kind (`known_issue_hashes_split_by_winlogbeat`).
