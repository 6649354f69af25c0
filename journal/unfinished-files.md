# Files that are seen half written

A transfer of a few seconds doubled lines and alerts, because a file waited only if its name and its start fitted a known pattern, and a bucket looked up only a few
guessed keys. Both now go by what a file holds. [The manual](../docs/changed-files.md) has the rules. The options were weighed from the code, not measured.

## Finding the relatives of a local file

| Option | |
|---|---|
| More patterns of names | The next tool has another |
| Every new file waits until it is still | Each live log starts 90 s late, and may be truncated meanwhile |
| A clue for a sample of every text's lines | One a megabyte misses a transfer's first look, and more would fill the ledger |
| Compare with every file of the folder that has those times | Quadratic in the number of hosts, and blind to other folders |
| **Hunt five of its dated records in the index** | Chosen. It also finds the entries of earlier releases |

A new local file is framed once more, and costs five probes of each segment that has those instants. A backfill and a log that grows after its first 90 s pay nothing.
A compressed local file is read once more for holes, without inflating it.

The first version waited for any shared line. The model test then held up generations that only said the same at the instant where they meet. It now takes lines of two instants,
or one from inside the other's times. Files that only open and close with the same lines waited 30 s each, until that was told apart too.

Two live logs can repeat each other for ever, as `syslog` and `kern.log` do, so a busy file waits at most 90 s. A transfer may take longer, so the wait goes on while its last
line is still one of a text that has stood since before it was made, and for 60 s after that. A node remembers that in memory. Losing it only changes how long a file waits.

## Finding those of an object

| Option | |
|---|---|
| One clue for a name's first word | A move keeps no word, and a clue keeps 16 files |
| A clue only for texts that are gone | The new key is often listed before the old one is missed |
| Read every object's start first, or hunt it | One more request, or many, for each of two million objects a day |
| **Index it, and then look up the hash of its first dated record** | Chosen |

An object that is written once costs no further request to its bucket. It costs one or two lookups that the ledger's filters answer, 10 bytes in its entry, and one more row of
about 25 bytes and its key, which is deleted when it expires. So the ledger has twice as many rows. An object that does open like another has its batch read twice.
If it starts with all of one that stays, it is shown 30 s later than before.

## What remains

A plain copy that stands still for 30 s beside its original, under an unrelated name, looks like a second host that says the same, and alerts again. If it is then renamed over
the original, the lines are shown once. A file that is deleted while it waits is a gap, like any that was never read.
