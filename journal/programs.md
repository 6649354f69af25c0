# Serving programs

In a week's trial a generated client died on JSON lines, closing a laptop cancelled a scan, and there was no way in for a language model.
`searches::search` now holds the rights, audit record, lag and hints of a search, and the stream, the document, jobs and MCP all call it.

## One document

`Accept: application/json` was the wish. Generators cannot choose a body by header, and programs that send that header today get JSON lines
and would break. So the document has paths of its own. It is built before it is sent, so a failure is a status and never a short list.
In a development build under load, 100,000 lines took 0.75 to 0.93 s as a document and 0.52 to 0.83 s as a stream. An answer that is too large was refused in 1 s.

## Jobs

| Question | Chosen | Not chosen |
|---|---|---|
| Where a job lives | A register, with its answer in the register's blobs. The version is the fence, and the collector and backups need no change | A folder of its own, which needs its own fence and collector |
| After a node's death | Begin again on a new snapshot | Resuming. It needs a pin that outlives nodes, and saved partial aggregates. A death costs the work so far |
| Which node | The one that began it, while that is a member | Hashing alone, by which a new node would restart long scans |
| Lines that are given up later | Run again, and never show the old answer | Filtering when it is read, which works for lines but not for a count |

Retention moves hourly. So a job over all time would be stale within an hour, and one that runs longer would never be readable. An attempt therefore leaves out,
source by source, what will expire in the answer's 24 hours, and reports that as a gap. That is also why answers are not kept for a week.

At first the call that dismissed also reset the jobs, in a commit each. If its node died between the two, stored answers kept the dismissed lines.
Now the commit that dismisses writes its number in the source's state, and an answer is shown only if its snapshot is no older. The second step is gone,
and a dismissal that changes nothing restarts nothing. The cost is that an attempt under way runs to its end before it is found stale.
The mark for purges (`Reindexing::erased`) could not serve, since a reindexing clears it. A new version under `--overwrites replace` does not count:
a job over a file that is rewritten each minute might never be readable.

In a development build at a load of 100 on 32 cores, 703,577 lines (177 MB) took 3.5 s streamed and 6.2 s as a job, with equal output. The answer took 22 MB of blobs, and 0.9 s to read again.

The promise check asks for one job a second, and judges its answer as any other. In 60 s under faults (seed 7), 43 of 55 were answered, in 1.2 to 9.7 s, with no violation.
The other 12 met a node that was down.

## MCP

`rmcp` without its default features changes the features of no crate that was already in the build. The server is stateless, so that it works behind any
load balancer. `spoor mcp` forwards each call to `/mcp`, so that the tools exist once. Piping raw messages would have been shorter, but the newest
version of the protocol wants headers that depend on each message.

An answer that is cut for size has no cursor, since that would skip what did not fit. `fields` reads a sample and says so.
