# A node without its log volume hid all new files

**Found by** the tester of the core (a model).

**Showed.** A node came back before its volume was mounted, took a source over, marked every file as gone and found no new one. Answers were complete, and `status` showed nothing.

**Cause.** A listing took whatever folder was at the path for the source's.

**Fix.** Before a node marks a local file as gone, and every 10 s for a folder that it finds empty, it asks up to three other nodes. If one has the file, or anything in that folder,
and its folder has another inode, the listing fails and the node declines the source at once. That costs a call between nodes, and up to 2 s for a listing if a peer hangs.

Two ways lost. A stored inode of the root would refuse a folder that was replaced on purpose, and miss a volume below the root. The table of mounts does not say which node is right.

At first a `.keep` under a mount point made the sound node decline, as a tester (a model) found. Names of drafts no longer count.

An old log there [still did](old_log_under_mount_point_hides_new_files.md), so [another rule](../views-of-a-directory.md) has replaced this one.

**Test.** `indexer/tests/indexing/mounts.rs`.
