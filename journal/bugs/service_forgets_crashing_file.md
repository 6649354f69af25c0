# Under systemd a file could kill a lone node for ever

**Showed.** It died at each of six starts.

**Cause.** The note of the files being read lay in `/tmp`, which `DynamicUser` empties at each restart.

**Fix.** The unit has a `StateDirectory`, and the node keeps the note there.

**Test.** `under_the_shipped_unit_a_node_notes_what_it_reads_where_a_restart_finds_it` in `cli/tests/operation/nodes.rs`.
