# A log was hidden as a link of another host's

**Showed.** Two hosts' folders were two mounted file systems, and each had an `auth.log` with the same inode number and birth time, as
cloned machines do. One was listed as a link of the other. Its lines were in no answer and raised no alert, and answers were complete.

**Cause.** A file's identity leaves out its device, which differs between nodes and restarts. A link was known by identity alone.

**Fix.** The devices of the two files are compared as they are at that moment, on one node, and never stored.

**Test.** `one_inode_number_on_two_file_systems_is_two_logs` in `indexer/src/pipeline/sample.rs`. It changes the device by hand, since
mounting needs privileges. The bug was first shown, and the fix checked, with two tmpfs mounts.
