# Promises that a fix changed

[The list](../docs/internals/promise-list.md) once kept each row as it stood at 698e884. These have read otherwise since.

| Row | Now | Why |
|---|---|---|
| P2, P34, P36 | Stronger: a local log is followed to any name. Only a file that is renamed in a bucket is new | [streams](streams.md) |
| P3, P5, P27, P28 | Stronger: a file that is emptied, or overwritten with lines of other times, stays as a deleted one. So a key can show an earlier file beside its present one | Lines vanished from complete answers |
| P3, P27 | Stronger and narrower: lines that are trimmed or slide out stay, from a copy or as a gap. So other bytes under a key replace the old version only if they correct it | The two rows contradict each other for such a file, and P3 is the brief's: [overwrites](overwrites.md) |
| P8 | Stronger: each indicator of a list is searched for or reported | [sweep-lists](sweep-lists.md) |
| P14 | Stronger: an overlong record costs only itself | [huge_line_silences_its_file](bugs/huge_line_silences_its_file.md) |
| P17 | Stronger: a search whose segments were collected under it starts again or fails, and names no gap | [The gap was false](bugs/judge_excused_collected_segments.md) |
| P21 | A source with guessed times keeps its lines 14 hours longer | A guessed zone can be that early, and the line would expire before its time |
| P27, P28 | Stronger: a file that is deleted while it waits is failed, and leaves a gap | [It left no trace](bugs/unread_file_vanishes_without_trace.md) |
| P29 | The gap ends 26 hours after the file landed | [A line can be dated after its file](bugs/gap_of_cut_file_ends_too_early.md) |
| P31 | Half a line waits for 30 s. A compressed log need not stand still | [half_line_raises_false_alert](bugs/half_line_raises_false_alert.md) |
| P40 | One budget for all rules, in memory and [in the store](counting-spills.md). A live alert may follow a historical one for the same span | [counting-keeps-its-inputs](counting-keeps-its-inputs.md) |
| P40, P41 | A missing field and an empty one are two groups, as in a search. Historical `lt` and average verdicts wait until indexing again is done | [Rules](../docs/rules.md#counting-rules) disagreed with their searches |
| P44 | Narrower: a retry keeps its `webhook-id` only while it is the same message. One that is rejected is sent again without the log's text, and after an outage alerts may be put together anew | Otherwise one message [blocks its rule](bugs/rejected_message_blocks_rule.md) for good, against P47. Alerts keep their IDs |
| P47 | Stronger: also a message that always gets 410 or 429. The rest after a 410 starts at a second, not an hour | [It blocked its rule](bugs/plea_for_less_blocks_rule.md) |
| P48 | Alerts stay past their retention while a counting rule's window needs their batch | Lost windows are rebuilt from the batches |
| P51 | Also `null` on a node that has just started, until it has heard of a source's lag | [It was given as zero](bugs/lag_zero_for_unheard_source.md) |
| P56, P58, P67 | Stronger: also nodes that can only read, or only write | [declining](declining.md) |
| P1, P60 | Less available: a node that cannot write to the index area, or [read its write back](reading-back.md), refuses searches | It could not keep P76: [audit-order](audit-order.md) |
| P65 | An export holds the rules. The program refuses to export an earlier release's index | [That release could not read it](bugs/backup_before_upgrade_is_no_way_back.md) |
| P72, P76 | Stronger: a revocation ends running queries, and a crash loses no record | [audit-order](audit-order.md) |
| P76 | Less available: listing alerts gets 429 while 128 MiB of audit records wait | Such a listing went unrecorded |
| P102 | Narrower: a request holds at most a million JSON values | [Longer lists exhausted a node](bugs/request_lists_memory.md) |
| P86 | Stronger: every search warns of guessed times | [guessed_times_unmarked_in_results](bugs/guessed_times_unmarked_in_results.md) |
| P5, P27 | Stronger: nothing is a correction, so a key shows its present version and, as gone, every line that it has lost. The old promise holds under `--overwrites replace` | A wrong guess dropped saved lines: [line-identity](line-identity.md) |
| P2 | Narrower: a rewritten file without times, or an export that repeats only its last instant, doubles unless its source has `--overwrites merge` | The same files could be new events, which must not be lost |
| P21 | No longer for good: a longer retention brings back the lines of files that still exist | A retention that was set by mistake blinded a source for good, although its files were intact |
| P23 | Stronger: it asks before it drops an only copy | The index now copies what can change |
| P14, P29 | Parquet is read. A PDF or a picture no longer fails, and leaves no gap | [parquet](parquet.md), [organisations](organisations.md) |
| P20 | Stronger: the newest logs are rebuilt first | [damage](damage.md) |
| P38 | Stronger: an upload in parts is not missed, however slow | [which-files](which-files.md) |
| P40 | Stronger: memory no longer limits a rule or a window | [counting-every-window](counting-every-window.md) |
| P64 | Stronger: a stopping node answers until its balancer has noticed | [stopping-and-outages](stopping-and-outages.md) |
| P77 | Stronger: only the step from 0.3.0 or earlier stops every node | [upgrades](upgrades.md) |
| P94 | Stronger: a FIFO queue's message is deleted once its files are noted in the catalog, not once they are queued in memory | [waiting-files](waiting-files.md) |
| P10, P29 | Wider gaps: the list now has the 26 hours | As above |
| P40 | The list now says that a late match withdraws no verdict | A recorded alert may not change (P35) |
| P111 | Stronger: also files beyond the queue. Narrower: a reader's notification is only a hint | Otherwise a reader's token could plant gaps |
| P34 | Stronger: every version that its bucket keeps is read | Its alerts were missed |
| P94 | Narrower: a FIFO queue's message is also deleted once its source has failed for 25 s. Listings find its files, but one that is deleted before that leaves no gap | [It stopped the queue's other sources](bugs/denied_source_blocks_queue.md) |
| P41 | The list now has the limit that rules.md had: after a late match, a backtest may differ | As for P40 |
| P35, P42 | Stronger: a stand-in has its alert's ID | [It had another](bugs/stand_in_has_another_id.md) |
| P123 | Narrower in backup.md, though not in the list: some alerts get other IDs after a restore | [Not all were mended](bugs/restore_still_changes_some_ids.md) |
| P130 | New, and stronger than P111: only proof ends an unread version. The price is a gap for some objects that only grew | [proof-for-unread-objects](proof-for-unread-objects.md) |
| P130 | For a time it allowed that gap for objects that had been fetched too. It no longer does | As above |
| P131 | New: a backfill is a gap | [backfills-and-order](backfills-and-order.md) |
| P35, P129 | Narrower: an alert loses its text when its line is erased | Otherwise an erased secret stayed in the alerts |
| P45 | Stronger: a replay also sends the live alerts from before the destination | Nothing else could deliver them |
| P77, P125 | Narrower: from 0.4.0-dev, too, every node is stopped first | Format 4 is never in force again |
| P84 | Stronger: a reading excludes no line from a search either | A search and a rule gave different answers |
| P107 | Narrower: a mark may be unknown | Such a search used to fail |
