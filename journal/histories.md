# Telling an index from its copies

A node must not take a copy, a restored state or another catalog for its own.

| Whether peers share a store | Verdict |
|---|---|
| Compare URLs | Wrong both ways: replicas share bucket names, and one store has several endpoints |
| Wait to see the head move | A replicated bucket moves too, and it costs a second at each start |
| Every pair exchanges tokens | A million reads at 1,000 nodes, and a node without the store could check none |
| **A starting node has the leader read one token** | One write, one read and one deletion for each start. All other addresses come from the leader |

A node that is turned away does not refuse to start. A false 404 would then stop it, and a restore drill is meant to run.

| Whether a head extends the known one | Verdict |
|---|---|
| The counter of writes | A fork passes once it is longer |
| A hash chain | Needs every head in between, and nodes skip most |
| Stay fenced for good after an older head | One stale gateway stops the cluster, and a node that never saw the older head is fooled |
| **The head lists the last 32 terms** | Under 450 bytes. One leader's writes form a line, so the term that covers the known write must be the known term |

Format 3's checksum covers the version byte, since one flipped bit turns 3 into 2 or 1.
