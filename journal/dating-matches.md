# Dating matches and saves without a wall clock

A shard that is behind must know which waiting windows were due at each save. That takes the time between a batch and a save, both long past.
The options were weighed by reasoning, and only the chosen one was built.

| Option | |
|---|---|
| The dates of the batch and the save | A clock that is three minutes wrong closes a window on half its lines |
| Keep a removed rule until its windows close, and search for the lines that it missed | It alerts for windows that were open at the removal, or else needs the same times |
| Let the shard wait at the save | Its thresholds would be a span late, which may be a year |
| Each shard notes when it first saw a batch | It sees nothing while it is stuck, failing or moving, which is when backlogs grow |
| One stopwatch in a register | While nobody can write it, it falls behind the shards' own, and a save seems later than it was |
| **Every node looks at the catalog each 10 s, by its monotonic clock** | Whichever gets the duty knows. One stores its looks each 30 s for nodes that start later |

A match is dated by the first look that had it, and a save by the last that lacked it. So a window never closes sooner than it would have.
One that fell due in the last moments before a save can still be dropped: 20 s, or a tenth of the backlog's age. A node keeps 600 looks, thinned by age.

A save also notes each source's indexing lag, since a file that was waiting then is recorded after it. Saves with no batch between them are no longer joined
while a rule waits, since a window may fall due under the one in the middle. Format 4 has none of this, as its nodes would drop it.

The stopwatch stands still after 30 s without the catalog, since the logs' writers may lack the store too.
