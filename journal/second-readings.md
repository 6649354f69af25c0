# Second readings of changed tests

A test that a fix changes must stay as strict. These changes, from 698e884 to 076700a, were read by a model that had written none of them.

| Test | The change | Verdict | Now |
|---|---|---|---|
| alerts, `damage.rs` | 75 s to recover from lost windows, where it was 30 | Looser, and needless: windows are rebuilt without the 45 s of doubt | 30 s again. A match that was in the lost windows must also still count |
| rules, `state_is_bounded...` | 3,000 matches of one value no longer have to fit in 1,000 bytes | Looser, and it hid [a bug](bugs/repeats_of_a_value_take_room.md) | The old demand is a test again. They must also alert with a late match at either end or in the middle, and be freed |
| search, `overload.rs` | "Refused at once" had become a median, under another limit than the default | Mended by 076700a: the default limit runs, and every refusal is bounded in simulated time. A growing line cannot be refused at once, since it looks like a burst for a second | The one case that the manual does refuse at once, a full line, is held to a wait of exactly zero with the default limits |
| query, `sweeps.rs` | A bundle's `name` was changed to an indicator that it already had | The old demand, to drop `a.example` in silence, was wrong. But the new input could not tell | The old input must give that name as well, and nothing for its citation |
| indexer, `placement.rs` | `s3://bucket//logs/a` was taken out of the URLs that overlap `logs/a` | The old demand was wrong, since keys with `//` are now read as they are spelt. But nothing took its place | Both are sources, each with only its own files, and neither can be added twice |
| records, `first_edition.rs`, `properties.rs` | Helpers made public | As strict | |
| search, `resident.rs`; upkeep, `merger.rs` | Imports, and new tests | As strict | |
| The simulation's judge | A gap needs a fault at work and excuses only its own times. Missing objects and marks of damage are excused after a lie of the store | Stricter for the old faults. The new excuses need the new fault | |
| Its plant `alert-again` | It also forgets the stream | Right: that is a second guard against the same fault, and the plant must still be caught as often | |
| Its faults | Drawn from 25, where it was 16 | Each old fault came a third less often in the same 24 seeds | 38 seeds |

These later changes were read by another model, which had written none of them either.

| Commit and test | The change | Verdict | Now |
|---|---|---|---|
| d204d7e, store's `replies.rs`; 3cd8f7d, `audit.rs` | Known issues' tests became ordinary ones | Stricter: each keeps its old input and adds others | |
| 2263087, 06c93cb, 19d8f42 | New tests only | Nothing was loosened | |
| 9856fa5, `timing.rs` | Deleted. It counted requests, and its successor measures simulated time | Right, since a caller sees only time. The successor would see one round more, and adds routers, limits and counts | |
| 9856fa5, `answers.rs` | 17 slices, where 20 calls meant at least 18 | Looser by one slice, in all three cases. It only shows that slices far outnumber fetches | Three cases must have 20 slices, one of them new. The one with 20 workers keeps 17 |
| 0f8e150, the simulation's judge | Excuses tied to a node and to the kind of object | Stricter. A displaced catalog is excused only under that new fault | |
| f74558e, `excuses.rs` | A gap was excused on a node that did not know its leader | Looser, and it hid [a bug](bugs/judge_excused_collected_segments.md) | Lapsed pins excuse no gap, only an error |
| 0ac773f, `ranges_tests.rs` | 15 listings a second for 1.1 million keys, where it was 5 | The price of [a fix](bugs/late_file_misses_two_minutes.md): its sweep takes 12 in place of 2, which leaves polls the same 3. A larger source is still held to 5 | |
| 4f7d4a8, the lab's judge | A file that was deleted unread may be failed, and leave a gap | Right, and that gap excuses no other file. A file uploaded twice may be called unread though its first upload was saved, since no client can tell | |
| f953777, `pending.rs` | A wait ends after three stale reads, where it was one | As strict: it must last through two and end at the third | |

A third model read these, none of which it had written. Seeds 13202173, 13203402 and 13203477 no longer meet the same events, so it judged by the code and the manual.

| Commit and test | The change | Verdict | Now |
|---|---|---|---|
| 94ba2b4, 8599f4e, the simulation's judge | A node that cannot reach its leader for the lease may end a search with an error | Right: the manual lets the pins of an unheard node lapse. The excuse is for that node and that time, and never for a gap or a wrong line. The search costs a second try, and by default only if it has outlasted `--retired-grace` | |
| d26ab24, `half_broken.rs` | The status need not name the panic of a node that has left | Right, but it also excused a node that was still starting | Only a process that has ended is excused |
| fe886d1, `searching.rs` | The lines before an error are judged, and any error in a first page needs an excuse | Stricter. A later page needs none, as before: it is refused as an expired cursor | |
| The script of [`double_slash_index_never_deletes`](bugs/double_slash_index_never_deletes.md) | It leaves out the audit log's segments | Right, since they are live, and it still fails on 698e884, with 6 objects left. Looser by one object, because it kept the allowance that was meant for them | A copy that allows none passed 4 runs of 4. The project's own tests allow none |
| dc60a48, 2dcac25, indexer's `faults.rs` | A wait, since undone. Then the node is cut off before it is killed | As strict: a dead process cannot give a lease back, and the assertions are the same | |
| 7d37017, indexer's tests of idle rounds | They take the last commit once the note of waiting files is cleared | As strict: a whole round must still commit nothing, and a note that stays now fails them | |
| 2209e42, alerts' `spill.rs` | Each seed's nodes are ended | As strict: that comes after the seed's assertions | |
| ac5874e | A sentence of the manual, and no test | It agrees with the code | |

## The independent judge

A file that is deleted while it waits, or while it is denied, stays failed. The [judge](../experiments/promise-check/README.md) took that for a sound file that was blamed. It now allows it on these terms:

- The history shows that the name was deleted, and an upload to it that was not empty came after the last one that any listing, alert, line search or `status --wait` ever showed as saved.
- `/files` may call it failed only after the deletion, with an error, no records and that upload's size.
- A gap counts no more such files than `/files` ever lists for its source, and ends within 26 hours of the last one's landing. It excuses no line.
- Once it is listed so, it must stay failed, and every answer that reaches back before its landing must name a gap that covers its lines.

It cannot demand that such a file is reported at all, since the history does not show whether a listing had found it. The manual also stopped allowing an unknown lag for a new source, and so did the judge.

A second reader found two holes in the first form of this, and closed them. A deleted file that was never listed as failed could excuse a gap, and the gap's start was not checked.

## Every file, once more

Another model, which had written none of them, read every test and judge file of 698e884 that had lost or changed a line by 1f39d0f.
Rows such as P29 are those of the [promise list](../docs/internals/promise-list.md).

### Looser, and strict again

The product passes each as it now is.

| File | What had been loosened | Now |
|---|---|---|
| lab, `check/judge/answers/mod.rs` | A failed file's gap rightly ends [26 hours later](bugs/gap_of_cut_file_ends_too_early.md) (P29). But it excused every line in it, and so also the sound files that landed after the damage | It excuses only files that were damaged or deleted unread. 10 runs, of seeds 1 to 7, were clean |
| rules, `counting.rs` | `any_order_of_arrival_finds_every_window` gave each line its own file. With one file, seed 9 failed, because its oracle [ignored the order of lines](bugs/ordered_same_second.md) | Both workloads run, and the oracle knows that order. The other tests have one file again. The 3,000 repeats of an empty value must fit in 1,000 bytes again |
| search, `overload.rs` | The median refusal no longer had to come within 1 s. Two tests no longer ran with 512 requests a core | Both demands are back, beside the new ones |
| cli, `ledger.rs` | While a file was indexed again, the fault was moved from its log to the segments, with no reason given | Both faults run |

### The right behaviour changed

| File | The change | Why |
|---|---|---|
| catalog, `commands.rs`; cli, `ledger.rs`; lab, `outlasts_the_damage` | A gap ends 26 hours later. The CLI's test holds that to an hour, where it allowed a day | P29, [entry](bugs/gap_of_cut_file_ends_too_early.md) |
| lab, `judge/mod.rs`, `record/mod.rs` | A file that was deleted unread may be failed. If it was uploaded in parts, its gap may end a day later | P27, P28, [entry](bugs/unread_file_vanishes_without_trace.md). It excuses no other file |
| alerts, `expiry.rs` | Two tests move the store's clock with the nodes'. A new one has the old clocks, and nothing may expire | P48, [entry](bugs/slow_clock_expires_alerts.md) |
| alerts, `http.rs` | The same answers are refusals of other kinds, with the same reasons | P47, [entry](bugs/outage_status_blocks_rule.md) |
| cli, `reading.rs` | A search with no range counts 4 guessed times, where it was 0 | P86, [entry](bugs/guessed_times_unmarked_in_results.md) |
| records, `limits.rs`; indexer, `files.rs` | An overlong record is left out and not held, so a file that is refused midway needs another cause. It keeps its 200,000 lines and every assertion | P14, [entry](bugs/huge_line_silences_its_file.md) |
| indexer, `cluster.rs` | Half a line waits for 1 s in these tests. That wait is new, and a short one still lets the half be judged, which the old tests are about | P31, [entry](bugs/half_line_raises_false_alert.md) |
| indexer, `placement.rs` | `s3://bucket//logs/a` has its own test | [Entry](bugs/leading_slash_names_another_folder.md) |
| query, `addresses.rs`; lab, `oracle.rs` | An IPv6 address is also found before a short port. The comparison is still exact | A silent zero, [entry](bugs/silent_zero_by_definition.md) |
| query, `random.rs` | The oracle judges each branch apart on an aside, with the same seeds | P85, [entry](bugs/or_not_drops_aside.md) |
| query, `sweeps.rs` | The old bundle has its own test, and must give its name too | P8, [entry](sweep-lists.md) |
| rules, `counting.rs` | The input of a disabled correlation alerts | P37, [entry](bugs/disabled_correlation_silences.md) |
| rules, `pcre.rs` | `a{,2}` is refused in a new rule. In a saved one it must still match | Versions of PCRE differ on it, [entry](bugs/sigma_re_differs_from_pcre.md) |

### As strict, or stricter

| File | The change |
|---|---|
| search, `answers.rs` | The old floor of 20 calls fails with 20 workers, which make 17 slices and 2 fetches. It only shows that the case has many slices, so fewer are no fault. The limits on fetches and bytes stand, and three cases need 20 slices, as many as needed 20 calls |
| search, `limits.rs` | At most 50,000 bytes are scanned, where it was under 55,000 |
| indexer, `faults.rs` | A folder that is not there yet is waited for. The cut before a kill is as read above |
| indexer, `discovery.rs`, `faults.rs`, `files.rs`, `queue.rs` | An idle round must still commit nothing, as read above |
| alerts, `damage.rs`; catalog, `failover.rs`; cli, `buckets.rs`, `overlap.rs`, `stored.rs` | The old inputs and assertions, and more |
| The simulation | 41 seeds for 27 faults, where it was 24 for 16. Its judge is as read above |

### Only adapted to an interface

| Crate | Files |
|---|---|
| alerts | `counting.rs`, `listing.rs`, `fixture.rs`. The fixture now drops a grown file's old matches itself, since that moved to the indexer, whose `live_logs.rs` holds it to the same |
| catalog | `format.rs`, `state/tests.rs` |
| cli | `access.rs` |
| indexer | `live_logs.rs` |
| lab | `history.rs`, `judge/tests.rs` |
| records | `first_edition.rs`, `properties.rs` |
| search | `faults.rs`, `resident.rs`, `snapshots.rs` |
| store, upkeep | `testing.rs`, `merger.rs` |

The four tests that c0b2f16 made strict again were read by a model that did not write that change. None lost a case or a limit, and the counting oracle's order within a second is the manual's.
The lag test that 120c59e replaced asks more than the old one, which wanted a bound that can be too low. The two tests in `finding.rs` that gained a retention keep their assertions.

## The changes since 1f39d0f

A further model, which had written none of them, read every test that has lost or changed a line since, and ran the old form of each doubtful one.
Each `known_issue_` test that became an ordinary one has its old input and expectation, or more, unless it is named here.

| File | Verdict | The change, and why |
|---|---|---|
| indexer, `streams.rs`, `splitting.rs` | Looser, and strict again | No line had changed, but a count of gone files no longer showed every gap, since lost lines are now [a failed file](overwrites.md). Three tests, the sliding export's among them, passed with gaps that they seemed to forbid. Those gaps are right (P3, P28) and are now stated. The other tests forbid any |
| indexer, `upgrades.rs` | Looser, and strict again | The sliding export counts gone files again. Its gap is right, as above |
| indexer, `overwrites.rs`: the short plain upload | Looser, and partly open | It expected 60 records and now 61, with the half line. No line is lost, but the half also alerts again, so the strict form is [a known issue](bugs/short_upload_drops_copied_lines.md) |
| indexer, `versions.rs` | Looser, and strict again | After seed 3135 failed, it no longer drew a next log that repeats the latest line alone. It does again, and that seed is [a known issue](bugs/rests_regressions.md). The 48 seeds of CI pass, and 699 of 700 others |
| cli, `audit.rs` | Looser, and strict again | Searches are rightly refused until the queue has room (P76), but a second wait had doubled the time allowed. There is one again |
| indexer, `overwrites.rs`: the half seen export | The right behaviour changed | Without a copy it has 6 records and a gap, where 25 were expected of which 19 could not be read. With one it has the 25. P3, P28, [entry](overwrites.md) |
| indexer, `overwrites.rs`: old end lines | The right behaviour changed | Lines that the next log repeats are counted once, not twice. P2, [entry](bugs/old_end_line_erases_the_last_log.md) |
| alerts, `cases.rs`, `fixture.rs`; indexer, `reindexing.rs` | Replaced, and partly open | The old test of a reindexed range still fails. Its second file was new, so it showed a backfill, and that stays [a known issue](bugs/reindexed_range_cuts_a_window.md). The new ones index a file again. The fixture marks matches itself, and the indexer's test covers the real mark, with the same two minutes simulated |
| indexer, `splitting.rs` | The right behaviour changed, and partly open | A file that is trimmed on its way to another source keeps its saved lines (P3, P92). The harness holds the same commits back, now with a pause. The sliding export passes with two shared lines. With its old input, of one, it is still [a known issue](bugs/log_changes_on_its_way_to_another_source.md) |
| cli, `memory.rs` | Stricter | The sweep that was refused must now succeed, so the refusal needs a smaller budget. The backtest may no longer be refused, and ended workers count for its peak |
| search, `bounds.rs` | The right behaviour changed | A URL is held four times, not ten. P70, [entry](bugs/sweep_of_long_urls_is_refused.md) |
| indexer, `faults.rs` | As strict | The trap still unwinds with its message, under the same limits. Only [the printing of a backtrace](bugs/test-of-a-panic-took-it-for-a-hang.md) is gone |
| alerts, `model.rs` | Stricter | Ordered rules may no longer overlap an alert |
| records, `mixed_files.rs`; rules, `misses.rs`; cli, `moving.rs` | As strict, or stricter | The old inputs and assertions, and more |
| indexer, `finding.rs`, `shown.rs`, `sample.rs`; records, `open_files.rs`; rules, `counting.rs`; search, `lengthened.rs`, `rig.rs` | Adapted | |

The memory tests' measure, which c6614d5 changed, was read by a model that did not write it. It skips only a child that has not started its program, and is as strict.

## From b767c92 to d3ad7ee

Read by a model that had written none of these changes.

| File | Verdict | The change |
|---|---|---|
| indexer, `retention.rs` | As strict | Imports, and new tests |
| indexer, `splitting.rs` | Stricter | Every outcome must also have no failed file. Imports, and new tests |
| indexer, `versions.rs` | Stricter | It draws the case again that it had left out, with the same seeds |
| cli, `memory.rs` | As strict | It leaves out only a child that still has the node's command line. The limit is unchanged |
| indexer, `queue.rs` | As strict | One wait before the fault, and the same assertions. With threads paused at random the old test hung in 3 runs of 7, and the new one in none of 84 |

## From b54f81d to eb041e3

Read by a model that had written none of these changes. Where a race was taken out of a test of files, it ran the old input with a pause that forces the other order.
Each `known_issue_` test of b54f81d is still there, or is an ordinary test with its old input and expectation, or more.

| File | Verdict | The change, and why |
|---|---|---|
| indexer, `streams.rs`: the mirrored generation | Looser, and open | It no longer stages its files as `next.tmp`. If that is seen, 3 lines are shown and alert as 5, which is now [a known issue](bugs/log_is_indexed_half_rotated.md) |
| indexer, `finding.rs`: the rotated hidden log | Looser, and open | It runs on one thread, and the other order had no test. That fails, and is a known issue of the same entry |
| indexer, `splitting.rs`: the log that only the outer source saw compressed | Looser, and open | The log was deleted before its compressed form landed, and now after. With a pause, the old order leaves a failed file. That needs no split, and is a known issue of the same entry |
| indexer, `archiving.rs`, `live_logs.rs`, `overwrites.rs`, `streams.rs`: four rotations | As strict, with `half_rotated.rs` | They run on one thread, and the other orders have their own tests. Three are known issues. The fourth passed 200 runs of 200, and is now an ordinary test |
| indexer, `streams.rs`: half a line; `vanishing.rs`: the waiting log | As strict | `next.part` for `next.tmp`. If the old name is seen, the outcomes are the same. Only their counts of files on the way differ |
| indexer, `vanishing.rs`: the grown log | As strict | It is not emptied first. The old input passes too, once a listing has seen the new lines, and the manual promises no gap before that |
| indexer, `faults.rs` | As strict | Two leases are lost in simulated time, with the same files, faults and assertions |
| indexer, `finding.rs`: the hidden backup; `queue.rs`; page, `gaps.test.js` | As strict | A wait for the state that the test is about, and the same assertions |
| page, `page.test.js` | As strict | It waits for the answer and then for the link. The page ends a link only once it has an answer |
| lab, `store.rs` | As strict | Its reader does not hedge. Two reads must still take two requests |
| indexer, `overwrites.rs`: the redacted table; `splitting.rs`: the deleted log that returns | As strict | Both were new, and got other inputs. Their first forms pass |
| alerts, `cases.rs`: a dated line under another number; records, `mixed_files.rs`: the banner | Open | Their fixes were undone, and each is a known issue with its input unchanged. The tests of the banner's fix went with it |
| indexer, `archiving.rs`: the expired log of an earlier release | Open | A new known issue. Its log now changes before any node reads it, and it asks that no expired line be indexed, where it counted records |
| cli, `access.rs`; rules, `routing.rs` | Stricter | The old inputs and assertions, and more |
| indexer, `cluster.rs`, `copies.rs`, `local.rs`, `rotated_lag.rs`; rules, `allocation.rs`; lab, `gateway.rs`; `.ci/run` | Adapted | No limit, fault or judge changed. The gateway keeps fewer idle connections, and moto's version is pinned |
