# Work that is kept in history and not in the tree

Commit `74140635` holds, as one change on top of `51c1bb43`, work that twice failed CI. Its own commits, the last of them `e783f453`, are lost. The next commit restores
the tree of `51c1bb43`, so that bugs are fixed before anything is added. `git diff 51c1bb43 74140635` shows all of it, and its changelog and journal describe it.

| Kind | What it holds | In the tree |
|---|---|---|
| Features | Azure and Google Cloud, single sign-on, watched lists, triage, routing of alerts, rules from git, subsearches, computed fields, summaries, detached searches, MCP, cold storage, zones, a Helm chart | All but watched lists, summaries, detached searches, MCP and cold storage |
| Speed | Fewer round trips in a hunt, finer sections, segment groups, a new inflater, large files on several nodes, counting's pages, a ledger for 10 billion files | All but that ledger |
| Renames, layers and guides | | The layers of `records` |
| Fixes of its own features | | With those features |
| Two audit tests that waited for the store's recovery | | No: [the system was wrong](bugs/audit_refuses_after_the_outage.md) |
| Fixes of bugs that `51c1bb43` has | See below | Carried over or written anew, each with its entry in [bugs/](bugs). [Known issues](../docs/known-issues.md) has any that stands |

The bugs that it found or fixed in `51c1bb43`:

- **Catalog.** A head that goes back during catching up; confirmations that hang after an outage; empty names that push out a lead.
- **Discovery.** A lost notification waits for the sweep; pending bytes underflow; no gap for a file that is deleted before it has room or is noted; a false gap for a forgotten file; the lag of an old backfill; slow uploads that pass for history.
- **Reading.** A node's failure to decode passes for no text; complete answers while files await a new reading; a kept copy meets no newer rule; what Security Lake loses; compacted Parquet.
- **Old versions.** A denied one's gap never ends; an expired one is not listed; a second upload keeps the first ID, and loses its mark as gone; `credential_source` is ignored.
- **Counting.** Verdicts that are withheld over another counting rule or after a save; a sum that ignores earlier refunds; mutes across readings; matches that change while they are out of memory; lines after a source is added again.
- **Backups.** Revoked tokens, corrupt segments, trial restores, partial copies, the nodes' credentials, and `source remove` with old versions.
- **Answers.** `context` shows a line's twin.
- **Tests.** Two of them clash on a port.

It left two faults untraced. Simulation seed 2503751 failed on its code, and passes on `51c1bb43`. Three starved nodes with 20,000 sources lost touch with each other, which has not been tried on this code.
