# A rule's field was read in three ways

**Showed.** In event 4688, `User: bob` tested the new process's account, while `fieldref` and `group-by` read its creator's. Three users gave no
distinct-count alert, and one false alert by group. `group-by: cs-uri-stem` kept the query. A process's hash stood for that of the file that it loaded.

**Cause.** Tests used the marks in the tables of names, and the other two took the first path without them.

**Fix.** One `Mapping` has the path, how much of it is meant, and guards on the records that it holds for. All three go through it. A counted account is
written as Sysmon writes it, so that one account is one group in both logs; the bare name would have merged `WS1\bob` with `CORP\bob`.
Hashes go by the event's number and not by the route's category, since a rule for the whole channel has no category.

**Lists.** Each name of a field had its own copy of a rule's list. Equal tables are now shared by content, which also covers the built-in names.
For 20,000 hashes under 30 names, sharing alone peaked at 78 MiB, with no counter for a value that one rule asks for at 62, and with narrower routing tables at 55. What is held
at the end is 2.6 MB more than under one name; most of the rest is about 1 MB of routing for each distinct field map.

**Expiry.** A filter's `expires` goes by the line's time. By the clock, a backtest, a retried job and a late file would each disagree with live detection.
The price is that a line with an old or forged date is still excused.

**Not done.** Rules saved before 0.3.0 still run by their older meanings. A migration would have to rewrite their text, and the next `rule add` of the
unchanged file would undo it and stop their alerts in silence. `rule list` now names those that read a field map.

**Tests.** `rules/mapped.rs`, `rules/expiry.rs`, `lists.rs`.
