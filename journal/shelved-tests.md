# The tests of the unreleased work

When the features of [`74140635`](unreleased-work.md) had been brought back, 91 of its Rust tests and 9 of its page's had no test of their name in the tree.
Each was compared with the tests that are there. Those that could be compiled were run. Names are shortened here.

## Ported

| Tests | What they showed |
|---|---|
| `a_duty_whose_rounds_fail_on_one_node`, `a_node_that_cannot_read_segments` | Rebuilding, collection and other duties stayed on a node where they failed. [Fixed](declining.md#duties-that-work-in-rounds) |
| Five of slow uploads, four in `holes.rs`, `an_idle_node_whose_word`, `an_exception_excuses_no_line`, `a_folder_is_found`, `what_is_left_of_a_file`, `a_line_that_has_alerted_under_two_times` | Nothing new |
| `a_threshold_reads_next_to_nothing`, `every_piece_is_found` | They came with [the index of pages](finding-spilled-groups.md) |

Four lost a case in which today's design differs. `2001:db8::1` now gets a hint. A file in a kept reading is no gap where both readings give the same answer.
An object that lands while the globs change pages. A download that stands still beside an abandoned one is shown too.

## Renamed or merged

| Then | Now |
|---|---|
| Ten that `51c1bb43` had already, of rejected messages, signing, gaps, exports, hidden logs and the promise check's judge | Renamed or replaced in 0.4.0 and since, with the behaviour that they test |
| Four of alerts in `about_ten_seconds` | `about_eight_seconds_when_any_node` |
| Four quarters of the counting model | `the_same_holds_for_refunds_and_repeats_that_do_not_fit` |
| `forty_people_on_eight_nodes` | `four_hundred_people_on_eight_nodes` |
| `a_sum_and_a_reader_of_findings` | `a_reader_of_findings_waits_visibly`, and two of a sliding sum whose search fails |
| `a_search_runs_while_its_record_waits` | `no_byte_count_or_error_of_a_search_leaves` |
| `a_restart_where_all_history_was_indexed`, which passes but takes 15 s | `after_the_backfill_a_slow_upload_pages_across_a_restart` |
| `an_alert_names_the_version` | `identical_lines_and_their_alerts` |
| Four of trials, tokens and corrupt blobs in backups | In `operation/backup.rs`, with today's options |
| Four that follow a guide | `every_marked_guide_can_be_followed` and `the_guide_brings_back_a_deleted_bucket` |
| Three of cold storage; `its_precondition_has_lapsed`, `two_groups_give_no_right`, `silent_keepers`, `a_later_page_is_not_partial`, `what_0_3_0_indexed` | Nearly the same names |
| The page's three of sign-on, and those of a limited analyst and of identical lines | `sign-on.test.js`, `saved_searches.rs`, `history.test.js` |

## Of a design that was replaced

| Tests | Why |
|---|---|
| Three of `--all-new` | A file that repeats a removed source's is [judged by its lines](../docs/known-issues.md#inputs-that-look-alike) |
| Nine in which a notification makes a listed or indexed object live, or of what that stored | What the first listing has is history. Later objects are [known by the ledger](bugs/slow_store_clock_skips_new_files.md) |
| Three in which `context` refuses and offers versions | [Lines and alerts name their version](bugs/context_of_identical_twin.md) |
| `every_kind_of_answer_is_partial`, `a_gap_for_an_earlier_reading` | A gap over every due file was [rejected](second-look.md). After a change of settings, answers warn until the file has had its turn |
| `a_copy_that_would_now_hold_fewer_records` | That copy now takes the new reading, which finds more |
| `a_version_that_starts_with_two_saved_texts` | In place it is taken for a copy that had stalled, and under a new inode for a log that has grown. Each history looks like the test's |
| `a_found_file_that_nobody_was_told_of` | Such a file is now a gap |
| `each_family_makes_and_changes` | The promise check's producers no longer wait for an upgrade |

## Of work that was left out

| Tests | Why |
|---|---|
| Seven of tails: bookmarks, the running hash, extended blocks | [Append blobs](append-blobs.md) are indexed whole |
| Two of the ledger for 10 billion files | [Not built](ledger-growth.md) |
| Two in `presence.rs` | [Those keys](summaries.md#bringing-them-to-format-6) would grow every block |
| `closing_windows_does_not_read_their_whole_span` | It needs [lots](finding-spilled-groups.md#one-format) |
| The promise check with sources in Azure | The checker has no such option. [Its last run](other-clouds.md#under-faults) was at `74140635` |
| The page's four of picked columns, histograms by group and the fields of all matches | The page lacks those features |
