# Verdicts on the known bugs and leads of alerting

Tests are in `crates/alerts/tests/alerts`.

| Known bug | Verdict | Shown by |
|---|---|---|
| K15: a line of the future withholds a new reader's verdicts | [Was fixed](bugs/chained_low_count_rule_is_never_judged.md) | `a_line_that_is_indexed_just_after_a_save_gets_its_verdict` |
| K17: a stuck file holds verdicts | No fix is possible. Two histories are equal until it is read, and call for opposite verdicts. The hold is shown. A held verdict [outlasts its rule](verdicts-that-wait.md) | `no_verdict_is_right_before_a_stuck_file_is_read_and_no_wait_outlasts_a_late_one` |
| K18: readings mute and add to each other | [Was fixed](bugs/readings_mix_in_a_rebuild.md) | The two tests named there |
| K20: a late match withdraws no alert | No fix is possible. A whole window looks like one whose file has yet to land, however long the wait. Spoor alerts. A message that withdraws an alert would be a feature | The test of K17 |
| K34, K48: slow uploads and uploads in parts, when a source is added | [The indexer's](bugs/slow_upload_is_historical.md), and not examined here | |
| K39: counting is slow past 50 million groups or 64 busy rules | Stands. It loses nothing and shows as backlog. Tried with little memory, not with 50 million groups | `a_busy_rule_that_cannot_be_set_apart_shows_its_backlog_and_loses_nothing`, `counting_a_hundred_times_past_its_memory_misses_no_alert` |
| K40: 10,000 rejected messages | [Fixed](bugs/rejected_messages_fill_their_register.md). Unreadable sections use the same pages, and were not tried past 20,000 | `no_number_of_rejected_messages_holds_up_a_rule` |
| K42: a stand-in has another ID | [Taken up with restores](bugs/stand_in_has_another_id.md) | |
| K59: a `Retry-After` for one message holds all | No fix is possible. Only a request that one of the two receivers has forbidden tells them apart. Waiting loses nothing | `a_pause_for_one_message_looks_like_one_for_all_and_loses_nothing` |

| Lead | Verdict | Shown by |
|---|---|---|
| A new correlation silences a backlog, and a disable drops it | [Was fixed](bugs/edit_drops_counting_backlog.md), and [now is for waiting windows](bugs/backlog_window_dropped_with_its_rule.md) | `a_backlog_is_counted_under_the_rules_of_its_time` |
| A rebuilt rule waits again | [Fixed](bugs/backlog_window_dropped_with_its_rule.md) | |
| Pauses are forgotten | [Fixed](bugs/pause_forgotten_by_next_node.md) | |
| Delivery saves its place late | [Fixed](bugs/long_turn_saves_its_place_late.md) | |
| One line completes a sequence | [Fixed](bugs/one_line_completes_a_sequence.md) | |
| Damaged windows or pages in a halved shard | Holds, on simulated time | `the_same_holds_while_counting_is_divided`, `so_do_shards_while_they_are_divided`, the model below |
| Groups larger than memory | Holds, on simulated time | `the_same_holds_for_windows_that_do_not_fit`, the model below |
| Over 64 busy rules | Holds, on simulated time | The first test of K39 |

## The model of saves

`counting/saves.rs` has two more stories. One adds long pauses, lost windows, slow searches, a sum with older refunds, and new readers of a divided rule.
The other runs under format 4, where a rule's text never comes back, since that format would take it for the same rule.

The first found five faults in the new recording of findings (seeds 61, 1092, 1444, and 1455 twice) and two older bugs ([2389](bugs/new_exception_reopens_a_window.md), [2773](bugs/rebuild_just_after_a_save_judges_again.md)).
It missed one that the real program showed: a round that was under way during a save left the lag unknown, and the save's verdicts were held and then dropped.
