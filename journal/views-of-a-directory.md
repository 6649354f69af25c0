# Nodes that see different folders under one path

A node whose volume is not mounted sees the mount point instead. That may be empty, or hold what was written while the volume was away.

| Option | Why it lost |
|---|---|
| A node that lacks what another has gives the source up | Built first. Each lacks something of the other's once an old log lies under the mount point, and whoever ends up listing hides the rest. With one sound node of four, 0 of 12 new files alerted in 46 s |
| Keep the root's inode in the catalog | It is wrong if `source add` ran on the bare node, refuses a folder that was replaced on purpose, and misses a volume below the root |
| The table of mounts | A file server has the folder without a mount, and a container has one either way |
| The folder that was written last | A writer on the bare node outruns a quiet volume for ever |
| Nodes take turns to list | Each turn undoes the other's file of the same name |
| **The source has every file that any node has** | Built |

Only the first and the last were run. An emptied volume beside a mount point with an old log looks the same as a bare mount point beside a quiet volume, so no rule that picks one node can be exact.

## The rule

- A listing sends the inode and birth of each folder that it entered to the other nodes. One that has another folder in the place of any lists the same keys, and the pages are united. Of two files under one key, the one that changed last counts, whichever node lists.
- A node that is leased a file which is another's puts it back. No file goes back to a node that had trouble with it until all have had it, or for 20 s. That covers a missing profile too.
- A search reads a block again on up to eight nodes if its log file cannot be read, unless a bucket has said that the object is deleted, changed or archived.
- A node that has fewer of a page's files than another still declines the source, since only a node that has a file can follow it through rotations or see a mapped log fill. A wrong choice now hides no file.

## Cost

One call to each other node for a listing that is compared with the whole ledger, and otherwise every 10 s. A node whose mount hangs delays such a listing by 2 s. A block of a local file that is really gone is tried three to ten times, not once.
A log under a mount point is indexed like any other, and pages if `source add` did not see it.

## Left

A file is not read while another node has a later one of the same name, and is [a gap](bugs/namesake_on_another_node_hides_file.md). A node that is down or silent, and was not known to have files of its own, counts as having none.
