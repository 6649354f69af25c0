# An old log under a bare mount point hid all new files

**Found by** a tester of the last fixes (a model). It was a regression of [the first fix](missing_mount_hides_new_files.md).

**How it showed.** The volume was empty for a moment, and another node had an old log under its mount point. New files were then not indexed, and answers were complete.

**Cause.** The node with the empty folder was taken to be wrong, and gave the source to one that never asked again.

**Fix.** No node is taken to be right: [a source has every file that any node has](../views-of-a-directory.md). On four real nodes, three with a bare mount point, 0 of 12 new files alerted before, and now all do.

**Test.** `an_old_log_under_a_mount_point_hides_no_new_file_whichever_node_lists` and its neighbours in `indexer/tests/indexing/mounts.rs`.

**Cost.** See that entry.
