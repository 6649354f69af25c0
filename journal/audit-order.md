# Storing an audit record before the act

## The problem

Every answered search and every change that took effect must be in the audit log, through kills and clients that leave. Records followed
the act: a change's at once, a search's within five seconds.

## Options

| For a change | A kill loses | Costs |
|---|---|---|
| The record follows the commit, in a task of its own | the record, between the two | nothing |
| The record is part of the commit | nothing | a second way into the log, and sweeps' and rules' megabytes in the catalog's head |
| A line `request` before, and today's line after | the line that rules watch, such as `action=token.create` | two uploads |
| **Today's line before, and `done` or `failed` after** | only the outcome | two uploads; an attempt that fails has its line too |

| For a search | A kill loses | Costs |
|---|---|---|
| Upload every five seconds | up to five seconds | nothing |
| Hold back the summary | the records of searches whose lines were read | as the next |
| Upload while the search begins, and hold back its first byte | nothing | first-time hunts took 103 ms for 71 at the median, but [aggregates were ended](bugs/audit_wait_ends_aggregates.md) |
| **Upload, then search** | nothing | every answer takes one upload longer: 161 ms for 74 |

Only the rows in bold and the one with figures were built. A node has four uploads under way at most, and further records share the next file. With one, a record
would wait for the upload before its own as well.

## What it costs

- A node that cannot write to the index area refuses searches and changes after 20 s. Before, it answered searches.
  Revoking a token, cancelling a query, and listing alerts go ahead, and their records follow.
- A quiet cluster writes a file for each search, where it wrote one for each node and five seconds. At ten hunts a second that is
  864,000 uploads a day, or about $4 at S3's price of $5 a million, and as many small files to index.
