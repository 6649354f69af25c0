# Serving programs

In a week's trial a generated client died on JSON lines, closing a laptop cancelled a scan, and there was no way in for a language model.
`searches::search` now holds the rights, audit record, lag and hints of a search, and the stream, the document, jobs and MCP all call it.

## One document

`Accept: application/json` was the wish. Generators cannot choose a body by header, and programs that send that header today get JSON lines
and would break. So the document has paths of its own. It is built before it is sent, so a failure is a status and never a short list.
When first built, in a development build under load, 100,000 lines took 0.75 to 0.93 s as a document and 0.52 to 0.83 s as a stream. An answer that is too large was refused in 1 s.

## Jobs

| Question | Chosen | Not chosen |
|---|---|---|
| Where a job lives | A register, with its answer in the register's blobs. The version is the fence, and the collector needs no change | A folder of its own, which needs its own fence and collector |
| After a node's death | Begin again on a new snapshot | Resuming. It needs a pin that outlives nodes, and saved partial aggregates. A death costs the work so far |
| Which node | The one that began it, while that is a member | Hashing alone, by which a new node would restart long scans |
| Backups | None has an answer, and a restore drops every job | Copying them. A restore would bring back lines that were dismissed since, and run jobs with rights that may have ended. Up to 1,000 GiB would be copied to be kept for a day |
| Whose it is | The token's name and the time of its making, or the person | The name alone. That was the first design, and a later token with a revoked one's name was shown its queries. Saved searches had the same fault |
| Lines that are given up later | Run again, and never show the old answer | Filtering when it is read, which works for lines but not for a count |

Retention moves hourly. So a job over all time would be stale within an hour, and one that runs longer would never be readable. An attempt therefore leaves out,
source by source, what will expire in the answer's 24 hours, and reports that as a gap. That is also why answers are not kept for a week.

At first the call that dismissed also reset the jobs, in a commit each. If its node died between the two, stored answers kept the dismissed lines.
Then the commit that dismissed wrote its number in a new field of the source's state. That field proved needless. The mark for purges (`Reindexing::erased`) seemed
unfit, since indexing again clears it, but the order to do so raises `revised`. So the later of the two never falls, and an answer is shown only if its snapshot is no older.
That also covers a shorter retention, and lines that a reindexing erases with no dismissal. The cost is that any change to a searched source's settings runs the job again,
and that an attempt under way runs to its end before it is found stale.

The first design listed each searched source in the register, with its earliest line: about 60 bytes each, so 300 KB a job at 5,000 sources, in every node's snapshot.
Now the register has the newest source's number and a count, which falls if one is removed.
A new version under `--overwrites replace` does not count:
a job over a file that is rewritten each minute might never be readable.

When first built, in a development build at a load of 100 on 32 cores, 703,577 lines (177 MB) took 3.5 s streamed and 6.2 s as a job, with equal output. The answer took 22 MB of blobs, and 0.9 s to read again.

`spoor-lab check --jobs-per-second 1` judges a job's answer as any other. In 74 s under 14 faults (seed 7), 45 of 56 were answered, in 1.3 to 8.7 s, with no violation.
The other 11 lost their connection to a node.

## MCP

`rmcp` without its default features changes the features of no crate that was already in the build. The server is stateless, so that it works behind any
load balancer. `spoor mcp` forwards each call to `/mcp`, so that the tools exist once. Piping raw messages would have been shorter, but the newest
version of the protocol wants headers that depend on each message.

The cursor of an answer that is cut for size would skip what did not fit. At first it was withheld, so with lines of 2 KB a model saw 12 of 300 and could not go on.
Now the hunt is run again with the number that fitted as its limit. That costs a second search, of at most 500 lines. A limit in bytes
inside the coordinator would save it, but would put one client's way of shortening lines into the merge. `fields` reads a sample and says so.

Warnings beyond the tenth were dropped in silence, and a model could not learn a rule's ID, which for Sigma is a UUID. Asked by title, `alerts` was empty and `complete`.
Now the number left out is told, an unknown ID gets a warning, and there is a tool `rules`.

## Names of saved searches

One name for the whole cluster told a limited analyst which names others had used. Names for each owner alone would have broken `saved run NAME` for a team, and dropping the hidden search would lose it.
So a name is taken only for those who see its search. Of several, a caller's own has the plain name, and then the oldest, so that nobody can redirect another's script by saving a namesake.
