# When a segment counts as unreadable

A new version is compared with the rows of the texts before it. If those cannot be read, it must either wait or go on without them.

| Option | Verdict |
|---|---|
| Go on at the first failure, and leave the old text | What it did. One false 404 doubled lines and alerts for good |
| Go on once the segment is marked as damaged | Any one read marks it, so a lie of 5 s would still cost the old lines |
| Wait until it is rebuilt or dismissed | The old text cannot be rebuilt, so new lines would meet no rule until someone acts. The rebuild also waits for that key |
| Each node times its own failures | A file goes from node to node, so among many none gets to the end |
| **The node that rebuilds examines it again after 60 s, and notes in a register that the damage has lasted** | Chosen. A new line still alerts within two minutes |

The commit that goes on hides the old text and leaves a gap, so nothing is doubled even if the segment comes back. A lie that lasts over 60 s thus
still costs lines, though named ones. A user who dismisses a loss need not wait so long: it is enough that a rebuild has found the damage too, and that
one more read fails. Earlier releases ignore the registers.
