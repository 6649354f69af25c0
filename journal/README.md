# Journal

One entry for each design decision: the problem, the options with their measured numbers, and what went wrong.
The numbers are those of the day; [performance.md](../docs/performance.md) has the current ones, and
[experiments/](../experiments/README.md) the code that lost. [bugs/](bugs) has an entry for each bug: how it showed, its cause, its fix and its test.

The tag `baseline` is commit 329d3ed5f0bc4bbb1dbb793163c3c4eec4701696, against which later versions are measured.

| Reading logs | |
|---|---|
| [copies](copies.md) | Reading log files in place, or keeping a copy |
| [gzip-seek-points](gzip-seek-points.md) | Entering a gzip file in the middle, and keeping the windows small |
| [parsing](parsing.md) | A JSON parser of our own, and recognising formats line by line |
| [parquet](parquet.md) | A copy against reading in place, its bill, and why indexing stays slower than gzip |
| [event-times](event-times.md) | The time of any record: unknown fields, zones, stack traces, and blocks of earlier releases |
| [third-edition](third-edition.md) | Mending times and fields while old blocks read as before |
| [seventh-edition](seventh-edition.md) | An upgrade with no last pass, and joining a container's pieces |
| [undated-lines](undated-lines.md) | Keeping the first time of a line that states none |
| [layouts](layouts.md) | Deciding a file's layout once, and the settings that overrule it |
| [nested-text](nested-text.md) | One parser for a line, whatever wraps it |
| [unfinished-files](unfinished-files.md) | Finding the relatives of a file by its lines, and waiting for one that is half written |
| [line-identity](line-identity.md) | Which line is which when files change, with no guess at corrections |
| [streams](streams.md), [overwrites](overwrites.md) | The designs before that: marks, and telling a correction from another file |
| [object-versions](object-versions.md) | Reading an object by its version: where the ID comes from, and when it is used |
| [owed-versions](owed-versions.md) | Owing every version until the ledger has judged it |
| [quarantine](quarantine.md) | Keeping files that fail or hang apart from the others |
| [which-files](which-files.md) | Hidden files, drafts, and which files are historical |
| [retention](retention.md) | A bound that follows its setting both ways |
| [asides](asides.md) | Searching titles and headers without counting them; pages, depth, and files cut short |
| [strays](strays.md) | Keeping a line from 2099 out of every search |
| [decoding](decoding.md) | Finding text behind any encoding, and what negation means then |
| [discovery](discovery.md) | Finding new files by key range, and telling which are historical |
| [discovery-moves](discovery-moves.md) | Saving a large source's ranges, and leaping to today's keys |
| [listing-cost](listing-cost.md) | Listing quiet and notified sources rarely, and what AWS's queues and topics need |
| [waiting-files](waiting-files.md) | Remembering files that wait, through a restart |
| [lag](lag.md) | A lag that no node's clock can spoil |
| [overlapping-sources](overlapping-sources.md) | Keeping a file out of two sources |
| [fifth-edition](fifth-edition.md) | Tying a new reading to the cluster's format |
| [framing-in-the-sixth-edition](framing-in-the-sixth-edition.md) | Cut documents, stray quotes, batches, Snappy and line ends, and which old files each can affect |
| [spellings](spellings.md) | Finding one indicator however it is spelt: when to widen the query, and when to change the reading |
| [proof-for-local-files](proof-for-local-files.md) | Only proof ends an unread version of a local file |
| [proof-for-unread-objects](proof-for-unread-objects.md) | The same for objects, and versions that are told apart by their IDs |
| [backfills-and-order](backfills-and-order.md) | Why a backfill is a gap, and why a table's files are read in the order of writing |
| [editions](editions.md) | The layers of `records`, and where old readings live |
| [csv-and-syslog](csv-and-syslog.md) | Our parsers against csv-core and syslog_loose |
| [indexing-under-rules](indexing-under-rules.md) | Plans for each schema, and other savings under all Sigma rules |
| [runs-of-records](runs-of-records.md) | What each part of indexing costs on the large estate; one step for many records; huge pages |
| [cost-of-the-speed-work](cost-of-the-speed-work.md) | The calm peak and one node's share of the estate, beside 0.5.0 |
| [parsing-for-the-estate](parsing-for-the-estate.md) | Dating a record once, turning absent names away, and what is left of reading's cost |
| [matching-for-the-estate](matching-for-the-estate.md) | Rules and watched lists on the large estate |
| [splits](splits.md) | Handing a kind's files over to its new source |
| [organisations](organisations.md) | A source for each kind of AWS log; `@source` and `@file`; files that are no logs |
| [reindexing](reindexing.md) | Indexing 730 million files again, without a second alert; lost, repeated and expired files |
| [indexing-batches](indexing-batches.md) | One lease, one batch, one commit; files that crash the indexer |
| [indexing-speed](indexing-speed.md) | Where indexing's time goes; scaling against a control; memory |

| The index | |
|---|---|
| [index-terms](index-terms.md) | Which tokens are worth their bytes |
| [everyday-terms](everyday-terms.md) | Terms for MACs, host names, paths and the rest; what they cost |
| [substrings](substrings.md) | Finding substrings with a hashed dictionary |
| [tokenising](tokenising.md) | What made the tokeniser faster, and what did not |
| [index-layout](index-layout.md) | One request for each segment, whatever its size |
| [line-cpu](line-cpu.md) | Where a hunted line's CPU goes, its floor, and designs that are not built |
| [line-cost](line-cost.md) | A hunted line's CPU by cause, shared connections, and why the inflater is no longer the way |
| [index-bytes](index-bytes.md), [cold-storage](cold-storage.md) | Where the index's bytes are; old segments in a colder class, and the bill |
| [summaries](summaries.md) | Counting a field's values without a scan |
| [shared-reads](shared-reads.md) | A ledger read that hung held up every later reader |
| [sections](sections.md) | Making one hit cheap, within 3% |
| [line-bytes](line-bytes.md) | The inflater's four lanes, and what a byte of index buys a hunted line |
| [segment-format-4](segment-format-4.md) | Finer sections and keys of 50 bits, beside segments of 0.4.0 |
| [index-at-size](index-at-size.md) | What had to change at three million blocks |
| [router](router.md) | A year in forty requests, against merging on |
| [wide-routers](wide-routers.md) | A few routers for any estate |
| [damage](damage.md) | Telling a damaged index from a bad read, confining it, and rebuilding it newest first |
| [merge-policy](merge-policy.md) | Which segments to merge, and deleting without trusting a clock |

| The catalog | |
|---|---|
| [catalog](catalog.md) | A commit log of our own in the bucket, or SlateDB |
| [bounded-head](bounded-head.md) | Labels, drafts and the bound on the catalog's head |
| [catalog-cpu](catalog-cpu.md) | What the catalog and the planner cost a node at the large estate's shape |
| [declining](declining.md) | Moving duties off a node that is alive but unable |
| [histories](histories.md) | Keeping a node to its own index, through copies and rollbacks |
| [backup](backup.md) | What a backup copies, and how a restore alerts before it has copied everything |
| [upgrades](upgrades.md) | Mixing releases, and which files an upgrade indexes again |
| [surveys](surveys.md) | An upgrade that asks the index which files to read |
| [guarding-formats](guarding-formats.md) | Holding every stored and sent shape to the last release's, and raising format 4 at once |
| [backup-access](backup-access.md) | A backup with access of its own |
| [chart](chart.md) | The Helm chart's pause before a stop, and its private authority |
| [sign-on](sign-on.md) | Sessions in registers, and rights on each source apart |
| [reading-back](reading-back.md) | Believing a write only once it has been read |
| [failover](failover.md) | Who replaces the leader, and when |
| [stopping-and-outages](stopping-and-outages.md) | How long a stopping node answers, and how soon requests are refused in an outage |
| [large-clusters](large-clusters.md) | What 1,000 nodes cost their leader |
| [ledger-growth](ledger-growth.md) | How the ledger and the snapshot grow, and where the ledger stops holding up |
| [directory-store](directory-store.md) | Compare-and-swap on a directory |
| [throttling](throttling.md) | A bucket's limit, shared by thousands of processes that do not talk |
| [connections](connections.md) | Connections that S3 closes, and the CPU of one small read |
| [store-cpu](store-cpu.md), [store-waits](store-waits.md) | The CPU that moves a hunted line's bytes; waiting less for the store |
| [small-hunts-first](small-hunts-first.md) | Who goes first at a bucket that throttles, and a cap on each hunt's hedges |
| [views-of-the-catalog](views-of-the-catalog.md) | What a handler may see of the catalog |
| [other-clouds](other-clouds.md), [append-blobs](append-blobs.md) | Azure and Google Cloud, with one way for all requests; blobs that grow |
| [accounts](accounts.md) | Roles, regions and endpoints for each source |
| [aws-config](aws-config.md) | What AWS's crate for credentials would cost and replace, and why ours stay |

| Search | |
|---|---|
| [query-meaning](query-meaning.md) | Wildcards, word edges, IPv6, case and numbers |
| [ambiguous-queries](ambiguous-queries.md) | Refusing a query that plainly means something else |
| [page-answers](page-answers.md) | Keeping the page from misleading, or losing work |
| [hints](hints.md) | Saying why a query found nothing, without field names in the index |
| [undecoded-zeros](undecoded-zeros.md) | No all clear over text that could not be decoded |
| [context-of-a-gone-line](context-of-a-gone-line.md) | Which version of a file a line's context comes from |
| [earlier-figures](earlier-figures.md) | What earlier builds measured, on one machine and on twelve |
| [speed](speed.md) | Old against new, end to end, and what the profiles showed |
| [scanning](scanning.md) | A prefilter that scans near the speed of decompression |
| [sweep-matching](sweep-matching.md) | Matching 100,000 indicators in short-lived workers |
| [search-order](search-order.md) | Newest first, in bounded memory |
| [search-workers](search-workers.md) | A process for each query, or reused; and how many |
| [small-hunts](small-hunts.md) | The fixed cost of a hunt: processes, TLS, huge pages and requests |
| [hits](hits.md) | Three requests a line, cheap pages, and lanes |
| [search-mechanisms](search-mechanisms.md) | Each of search's mechanisms switched off, and which went |
| [search-limits](search-limits.md) | One budget of memory, the scan limit, and what a limited token may learn |
| [search-hedging](search-hedging.md) | Slices, stragglers and relays |
| [search-load](search-load.md) | The rounds of a hunt over a year, and bursts of hunts |
| [search-overload](search-overload.md) | Admitting hunts, and pacing scans beside them |
| [hunt-rounds](hunt-rounds.md) | Taking the waiting out of a hunt |
| [fresh-segments](fresh-segments.md), [bounded-hunts](bounded-hunts.md) | Keepers' filters of the newest segments; a hunt's work that does not grow with the load |
| [slow-nodes](slow-nodes.md), [giving-way](giving-way.md) | Pings and slow links; scans that wait for large hunts |
| [late-keepers](late-keepers.md) | Probing in doubling rounds when keepers are late; 64 keepers in a large cluster |
| [needless-hedges](needless-hedges.md) | Hedges and replacements that stop when trouble is everywhere |
| [full-cores](full-cores.md) | The sweeps' lane, and why large hunts wait for slots |
| [slots-between-hunts](slots-between-hunts.md) | Why the p99 was hunts that waited for a larger one |
| [where-time-goes](where-time-goes.md), [priorities](priorities.md) | A hunt's phases on twelve machines, beside the limit; who gets a core |
| [large-hunts](large-hunts.md) | Indexing gives way, the last reads go twice, and why no work is stolen |
| [page-total](page-total.md) | Why the page's total comes with its lines, and what that costs |
| [programs](programs.md) | One JSON document, detached searches and MCP |
| [computed-fields](computed-fields.md), [pivots](pivots.md) | `parse` and `eval`; subsearches that are bound before planning |
| [steps-and-readings](steps-and-readings.md) | What a line's readings mean for `eval`, `parse`, `lookup` and `where` |
| [neighbouring-lines](neighbouring-lines.md) | Where `delta` runs, and why `stdev` keeps exact sums |
| [repeated-hunts](repeated-hunts.md) | Remembering hunts without giving a stale answer |
| [access](access.md) | One port, the audit log, and what is safe by default |
| [audit-order](audit-order.md) | Storing an audit record before its search or change |
| [sweep-lists](sweep-lists.md) | Finding every indicator in a list of any shape |
| [sweep-labels-and-parts](sweep-labels-and-parts.md) | Why a sweep searches for every part of a text, and what that costs |
| [gap-codes-and-unknown-marks](gap-codes-and-unknown-marks.md) | Codes for gaps, and sending lines when the ledger cannot be read |
| [sealing](sealing.md) | Sealing the nodes' key and the destinations' secrets |

| Detection | |
|---|---|
| [sigma](sigma.md) | Reading and routing Sigma, checked against another engine |
| [ocsf](ocsf.md) | Security Lake's events under the public rules, by a table |
| [rule-matching](rule-matching.md) | Thousands of rules on every record |
| [counting-rules](counting-rules.md) | Windows when files come in any order, and with no clock to trust |
| [counting-keeps-its-inputs](counting-keeps-its-inputs.md) | Late matches, memory, and rebuilding lost windows |
| [counting-spills](counting-spills.md) | Keeping idle groups in the store when memory runs out |
| [counting-never-forgets](counting-never-forgets.md) | Keeping every match, half-read windows, and sources that are added again |
| [counting-every-window](counting-every-window.md) | Windows larger than the memory, lines from before a rule, and equal lines of a removed source |
| [counting-through-saves](counting-through-saves.md) | Backlogs, counts and mutes when the rules change |
| [counting-in-shards](counting-in-shards.md) | Dividing counting, storing changes, and not reading pages |
| [finding-spilled-groups](finding-spilled-groups.md) | An index of counting's pages, with no new format |
| [alert-delivery](alert-delivery.md) | Delivery when one rule matches a million lines |
| [budgets-of-delivery](budgets-of-delivery.md) | Budgets of bytes for delivery, and what bounds the other readers of alerts |
| [throttled-delivery](throttled-delivery.md) | Learning a receiver's limit |
| [unreadable-alerts](unreadable-alerts.md) | Giving up no batch of alerts |
| [routing-alerts](routing-alerts.md), [triage](triage.md), [listing-alerts](listing-alerts.md) | Routes and dedup; assigning and closing; finding a period's alerts |
| [rules-from-git](rules-from-git.md) | Syncing a folder of rules, and samples |
| [alerts-at-the-peak](alerts-at-the-peak.md), [large-estate](large-estate.md) | Dispatch, stripes, zones and slow links; an earlier build on 36 machines |
| [one-core-machines](one-core-machines.md) | The peak, a scan on 1,000 workers and the promise check on 240 to 262 one-core machines |
| [alert-ids](alert-ids.md) | Finding an alert by its ID |
| [watched-lists](watched-lists.md) | One alert for each line and indicator, between indexing and hunts; 5 million entries |
| [lists-read-as-what-they-are](lists-read-as-what-they-are.md) | Strict readers for stored lists, and each row as a statement of its own |
| [scheduled-rules](scheduled-rules.md) | One verdict for each period, and what a partial answer raises |
| [late-lines](late-lines.md) | Late lines and partial answers in scheduled rules |
| [first-sightings](first-sightings.md) | The index as the baseline, and what is first by the order of commits |
| [large-tables](large-tables.md) | `lookup` in millions of rows: sorted chunks, and rehearsing a block |
| [slowest-alerts](slowest-alerts.md) | Late files, a network that is slow for all, and slow nodes |
| [landing-under-faults](landing-under-faults.md) | Where an alert's time goes under each fault, and after an outage |

| Checking and measuring | |
|---|---|
| [generator](generator.md) | Generated logs that are hard, with answers that are known |
| [oracle](oracle.md) | An oracle that shares no code with the product |
| [stand-in-store](stand-in-store.md) | A stand-in that is as harsh as S3 and is not what gets measured; the floors of a hunt |
| [simulation](simulation.md) | The deterministic simulation, and the planted faults that it catches |
| [promise-checks](promise-checks.md) | Checking the promises from outside, on ten machines |
| [stalls-in-the-check](stalls-in-the-check.md) | Which waits were the product's, and which the check's |
| [ci-time](ci-time.md) | All tests in one pool |
| [unreleased-work](unreleased-work.md) | Features and speed work that are in history and not in the tree |
| [shelved-tests](shelved-tests.md) | What became of each test of the unreleased work |
| [passing-failures](passing-failures.md) | Telling a failure that passes from a loss |
| [fate-of-waiting-files](fate-of-waiting-files.md) | Whether a file that went unread is lost |
| [second-reading-of-format-6](second-reading-of-format-6.md) | Whether the tests and judges that changed after 0.4.0 are as strict |
| [spent-files](spent-files.md) | Backups and compacted tables that stay copies |
| [verdicts-that-wait](verdicts-that-wait.md) | Verdicts that outlast a denied file or a change of their rule |
| [spellings-in-counting](spellings-in-counting.md) | Why a threshold has a joint group beside each spelling's own |
| [erasing-from-alerts](erasing-from-alerts.md) | Finding an erased line in batches that never changed, and what stays |
| [verdicts-that-outlive-their-basis](verdicts-that-outlive-their-basis.md) | Removed sources, lost debts, edits, and a duty that seemed to work |
| [chores-under-lies](chores-under-lies.md) | Checking overwrites, rebuilds and retention while the store lies |
| [second-reading-of-look-alikes](second-reading-of-look-alikes.md) | Which changed tests are as strict, and which look-alikes are shown |
| [census](census.md) | Which files a large source had when it was added |
| [dates-in-prose](dates-in-prose.md) | Dates that a line only mentions |
| [second-reading-of-the-upgrade](second-reading-of-the-upgrade.md) | Which judges and tests the survey, lists and summaries made looser |
| [cost-of-format-5](cost-of-format-5.md) | What the fixes cost indexing and hunts |
| [prints](prints.md), [stable-alert-ids](stable-alert-ids.md) | A hash for each record; IDs that outlast a restore |
| [dating-matches](dating-matches.md), [recorded-findings](recorded-findings.md) | When a window's wait begins; what a rule's readers are given |
| [views-of-a-directory](views-of-a-directory.md) | Nodes that see different files under one path |
| [second-look](second-look.md) | Whether a new reading would change an answer |
| Verdicts on [alerts](verdicts-on-alerts.md), [answers](answers-verdicts.md), [backups](leads-on-backups.md), [failures](leads-of-failures.md), [reading](leads-of-reading.md) and [changed tests](second-readings-of-format-5.md) | What became of each known bug and lead |
| [racy-tests](racy-tests.md) | Tests that failed now and then, and why |
| [judging-changed-files](judging-changed-files.md) | Judges that keep saved lines, real tools, and the model test |
| [strict-promise-check](strict-promise-check.md) | Six ways in which the independent check had been loosened, and its own mistakes |
| [upgrade-from-format-6](upgrade-from-format-6.md) | Fixtures that do not age, mixed clusters with the real 0.5.0, and what the upgrade fetches |
| [second-reading-of-format-7](second-reading-of-format-7.md) | Whether the tests and judges that changed after 0.5.0 are as strict |
| [second-reading-of-the-speed-work](second-reading-of-the-speed-work.md) | The promise check on the work for the large estate, and the tests whose demands changed |
| [a-line-once-in-its-batch](a-line-once-in-its-batch.md), [what-bounds-memory](what-bounds-memory.md) | Why long lines lie in pages; what bounds each queue, cache and route |
| [faults-of-one-file](faults-of-one-file.md), [what-ends-each-wait](what-ends-each-wait.md) | Whose fault a failed read is; what ends each wait |
| [throttled-prefixes](throttled-prefixes.md) | Slowing only the prefixes that a bucket refuses |
| [soak](soak.md) | Thirty minutes beside hung, denied and rotten sources, long lines and slow receivers |
| [matches-read-again](matches-read-again.md) | How counting takes lost matches, and those of a new reading |
| [what-a-backups-place-keeps](what-a-backups-place-keeps.md) | Holds, the way back from an upgrade, and many changes of leader |
| [cost-of-the-last-fixes](cost-of-the-last-fixes.md) | The calm peak beside 0.5.0, with and without sweeps |
| [cost-of-format-7](cost-of-format-7.md) | What the fixes cost at the peak |
| [drills](drills.md) | A check in CI for each kind of fault behind the known bugs |
| [second-readings](second-readings.md), [of rules](second-readings-of-rules.md), [of the known issues](second-readings-of-known-issues.md) | Whether the tests that fixes changed are as strict as before |
| [changed-promises](changed-promises.md) | The promises whose wording a fix changed, and why |
| [twelve-machines](twelve-machines.md) | The peak with routers, beside 0.2.0, and why its targets are missed |
| [scale](scale.md) | 5 TB and a year's load on up to 1,000 machines, and where it broke |
| [peers](peers.md) | Comparing fairly with Quickwit, ClickHouse, VictoriaLogs and DuckDB |
