# Tests that failed now and then

Loops under load found two of these. The others showed when threads were paused at random, by a preloaded library that sleeps after `futex`, `write`, `rename` and `unlink`, or when the page's requests were delayed.
No limit or expected value has changed.

| Test | The race | Now |
|---|---|---|
| indexer, `an_object_that_is_deleted_while_it_waits...` | [The product's](bugs/stale_file_is_lost_with_its_discoverer.md) | Unchanged |
| indexer, `after_two_lost_leases...` | Probably a lease that was overdue before its holder had missed a heartbeat, which counts as no loss | The leases are lost in simulated time |
| indexer, `a_hidden_backup_stays_unread...` | It waited from the backup's birth, but the product goes by its last change | It waits from that change |
| indexer, five tests of rotations | The node could index between two changes to files, [with other results](bugs/log_is_indexed_half_rotated.md) | They share one thread with the node. The other order has tests of its own |
| indexer, `a_grown_log_that_was_taken_for_lost...` | It emptied its log to write the longer text, and a listing could offer the empty one | It writes over the old text |
| indexer, `half_a_line_waits...`, `a_mirrored_generation...`, `a_waiting_log_is_lost_only_if...` | They gave `next.tmp` an old date before they renamed it, and such a file is taken for a log | It is `next.part`. The mirror's old input is [a known issue](bugs/log_is_indexed_half_rotated.md) |
| lab, `a_range_past_the_end...` | A reply that took 120 ms was hedged, and that counted as a request | Its reader does not hedge |
| page, "paging, the whole histogram..." | It copied a link before the answer had come, and such a link has no end | It waits for the answer |
| page, "Older lines does not narrow a gap" | It searched before a new source's file had failed | It waits until that is indexed |

With about 10 runnable threads to a core, the drills' own store took 30 s to answer, and `a_file_that_is_refused_midway...`, which takes 20 s of a core, ran out of its two minutes. These are unchanged.

The drills share one process, which held up to 13,000 descriptors, and ran out of its 20,000 under that load. Their gateways now keep 16 idle connections each, and the peak is 7,800.

`after_an_outage_lag_is_first_not_known...` failed at eight runnable threads to a core. After a restart the lag counts from the source's watermark, as the manual says, but the test bounded it from the file's upload.
So it passed only if adding the source and stopping the node took under about two seconds. A bound from before the adding was found looser by a second reader (a model). The old bound now holds unless the stored watermark, plus 2 s, is later.

`planted_faults_are_caught` failed on two commits and passed on one between others. The stale snapshot is caught by 22 of 90 seeds, both on 51c1bb43 and after the fixes, so the judge
had lost nothing, but 5 of 30 is then missed one time in eight. That plant now has 120 seeds, and the same share must show it.

`a_file_that_is_refused_midway...` again ran out of its two minutes at eight runnable threads to a core. It still takes 20 s of one.

The counting drill once lacked the historical verdict of each of its six rules that more lines could undo. Its load starts before its rules are saved, and the nodes' logs show searches for
lines from before the save. By the code, a historical window in the hour of such a line waits until that is indexed again, as on 51c1bb43. The drill's lines are now two hours old, not ten minutes.
Its demands are the same. A second reader (a model) found that the test had been wrong, and is as strict.

`the_promises_hold_under_faults` passed with each of the seeds 2801001 to 2801100 at a7f48b47, in a debug build, three at a time, at loads of 25 to 212 on 32 cores. The audit test passed 300 of 300 runs.

`a_move_after_the_first_listing...` failed once other changes had dealt its injected errors anew. One failed listing made the lag jump to 69 s for a second. A listing that fails quickly is now tried again at once. The test is unchanged.

`ten_times_the_files...` allows an incremental backup 79 reads, and once saw 80. New checks had added a listing and the opening of the last backup, which are now left out when they can find nothing. Twenty runs took 63 to 77, so it can still fail by chance. What varies was not traced.

`a_wait_after_a_restore_lasts_until_copied_logs_are_rebuilt` failed 1 of 20 runs under load after its fix: the search that followed the wait was partial. That is the product's fault and was not traced, so the test is a known issue's again, with its demand unchanged.
