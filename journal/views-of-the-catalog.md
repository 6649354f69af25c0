# Handlers get views of the catalog

**Problem.** Each route took the whole snapshot, and had to remember to leave out the sources that its caller may not read. Three had forgotten a step.

| Option | Why not, or why |
|---|---|
| A test that calls every route with a limited token | It covers only the routes and states that somebody thought of |
| A type of its own for a view | Rules, upkeep and backups all take a snapshot, so each would need a way around it |
| A snapshot without those sources | Chosen. Its maps are persistent, so it costs one removal for each hidden source. That was not measured |

A handler has no `Catalog`, only `access::Views`. It gives a snapshot only for a caller, and the catalog itself only for an administrator.
The searcher too refuses a source that is named outside its caller's, whatever the route has checked (`a_confined_search_cannot_name_another_source`).

**Left to the routes.** Segments and registers are shared between sources. The indexer's backlog, the ledger, the alerts and the rules are still filtered by the routes that read them.
