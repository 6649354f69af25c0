# A word before the client was taken for the client

**Showed.** After one request from `localhost`, `web1 nginx 203.0.113.9 - -` in the same file had the client `web1`.

**Cause.** To stop a user's name from planting a client, a file's shortest request shows the layout. One with a name or an ident
allowed both in every line.

**Fix.** A name counts only in a file that shows names, and an ident only in one that shows idents.

**Left.** `a.example - 203.0.113.9 - bob` is the same bytes whether `a.example` is a host, or a client whose user is
`203.0.113.9 - bob`. It is read as the second if it is the file's only request, or if a shorter request has a named client.
Reading it as the first lets any client of such a log plant an address, and so does giving both.

The two open tests ask opposite things of the same bytes, and each contradicts a test that passes. Each cell is a whole file, before its
requests' times, and within a row only the spelling of names and addresses differs:

| Must give the address | Must give the name |
|---|---|
| `a.example - 203.0.113.9 - bob` (open) | `pc.example - 192.0.2.200 - dana` (passes) |
| `a.example - 203.0.113.9 - -` (passes) | `pc.example - 192.0.2.200 - -` (open) |
| `localhost - -`, then `a.example - 203.0.113.9 - -` (open) | `localhost - -` and `localhost - 192.0.2.200 - -` (passes), which could as well have two clients' names |

So no reading of the file passes both. Only a setting that gives the layout could.

**Test.** `a_client_with_a_name_makes_no_other_layouts_words_a_client` in `records/tests/reading/look_alikes.rs`;
open: `known_issue_host_taken_for_client`.
