# Second readings of the end of the known issues

0.3.0 (7c251b2) had 156 known issues. Every test and judge that lost or changed a line while they were ended was read by a model that had
written none of the changes, as was each claim that an issue cannot be fixed. Doubtful cases were run on both programs. The terms were:

- A wrong test is replaced only by one as strict.
- A *pair* is a passing test of inputs that look the same and need different answers. The default loses no line and misses no alert, and a tested setting gives the other answer.
- A *limit* may stay if reaching it gives a refusal, a partial answer or a reported delay.
- A case that was right in 0.3.0 may get worse only as one half of a pair.

## Claims that fail

These have passing tests, but are neither fixed, nor pairs, nor such limits.

| Known issue | Why |
|---|---|
| `sliding_export_pages_for_old_lines` | Its two inputs differ in bytes that Spoor has read, and `--copy always` answers both rightly. It is the price of not copying an object's first version |
| `slow_upload_is_historical` | The default is the side that pages nobody. S3 also lists the uploads in parts that are under way, which was not tried |
| `copy_with_millions_of_asides_keeps_its_old_reading` | `status` counts the file as kept, but answers from its old reading are complete |
| A counting window that does not fit in memory (new) | Unless its size decides it, it gets no verdict, ever. `too_large` reports that |

Some pairs have no safe side. With `banner_over_undated_lines_is_no_record`, `early_line_feed_joins_text_that_ends_in_returns` and
`one_character_line_in_utf16` either reading can miss an alert, and the default is that of 0.3.0. In the last it gives no warning.
Of two possible clients of a request, both meet a rule, but a counting rule groups by one.

Three limits of decoding at first gave only a warning on an empty, complete answer. Such an answer is now partial. One with hits still has only the warning.

## Worse than 0.3.0, and mended

Each had been covered by changing a test.

| Case | How the test had changed | Now |
|---|---|---|
| A client who put addresses in its user name escaped `count by client_ip` | Three tests in `look_alikes.rs` accepted two clients, and a group took both as one value | Their old demands are back |
| A burst missed its alert if its source was added again and its first file was gone | One test was deleted, and a case of another no longer added the source | Both are back, and the counting model has that fault |
| A sweep no longer found a line in the network `203.0.113.0,24` | `published.rs` accepted "named as not searched" | Its old demands are back |
| A webhook that recovered from 500s got a message without its line | The receiver's recovery was moved to a moment that passed | It recovers at the worst moment, and the whole message must follow |

## Worse than 0.3.0, and left

| Case | Verdict |
|---|---|
| A file without times, or of one instant, doubles when it is rewritten, copied or mirrored | Half of a pair. It includes a quiet log with one dated line a night, uploaded oldest first: 11 lines and alerts for 6. The tests of such logs ran only under `merge`, or with a second line, so the default's answer now has its own |
| A dead transfer that starts like no namesake is read, and doubles | Half of a pair. The input had been dropped from its test, and has its own again |
| A key's first overwrite leaves a gap over all its old times, even if only expired lines left. A newer rule pages for its old lines, also if a JSON array only grew | No pair: the price of keeping no sketch. `--copy always` avoids it |
| A first guessed zone brings back lines up to 14 hours past the retention | No pair, but the manual's margin. Its test moved the expired line from 3 hours past the bound to 18 |
| Pairs in a message, and a wrapped field that the record has too, meet rules | Halves of pairs, with `--wrapper none` |

## Other changes

| Tests | Verdict |
|---|---|
| Search's `lengthened.rs` | Right to go with the old promise of retention, but it took along the checks of sweeps, cursors and gaps at a bound. They are back |
| `expired_lines_leave_a_gap_if_their_export_grew` | It had no successor. It has one, which passes |
| ModSecurity's times | A bare date and entries with no last boundary had been dropped. They are back |
| The limit on a list's lines | It was tried at a tenth of the limit. A list of exactly a million lines was refused, which is fixed |
| Tests of corrections and overwrites | Right: they keep their inputs, and give the default's answer beside the setting's. No setting gives 0.3.0's mix, in which a correction replaced its log and a next log did not |
| Tests of forgetting in counting | Right to go. The model excuses no missed alert for want of memory, unless a window does not fit |
| The judges of the lab, the simulation and the independent check | Their one new excuse for a missing line is a gap for a key's first version. The drill of rotations is stricter. They were read, not run |
| The lab's check with an upgrade | Looser: it rewrites no file until the upgrade is done. Left |
| `one_inode_number_on_two_file_systems_is_two_logs` | Deleted with its module. The new comparison of devices has no test |
| `lines_that_only_the_outer_source_had_read_...` | Looser: it waits a second for a listing, where it saw one. Left |
| `.ci/run`, the page's tests, the records' contract with the prefilter | As strict. The contract's new exceptions are records that the prefilter lets pass |

## How each ended

102 are fixed, 38 are pairs and 10 are limits. 3 stand behind passing tests, and 3 are still expected to fail. None is without a test.
"By a new promise" means that [a longer retention now brings lines back](retention.md), which those two tests forbade.

| Known issue | How it ended | Test |
|---|---|---|
| **budgets** | | |
| `a_list_is_held_for_each_name_of_its_field` | fixed | `a_list_is_held_once_whatever_its_field_is_called` |
| `alerts_view_reads_every_alert` | fixed | `the view opens without reading every alert` |
| `one_quick_reply_leaves_scans_one_slice` | fixed | `one_quick_reply_leaves_scans_a_slice_for_each_core` |
| `rule_test_keeps_its_turn_without_memory` | limit, refusal | `a_long_rule_test_with_no_room_to_pause_is_refused_and_holds_up_nobody` |
| `limited_tokens_backtest_passes_the_scan_limit` | fixed | `the_indexed_searches_of_a_limited_tokens_backtest_share_its_limit` |
| `unequal_elements_take_more_room_than_their_line` | limit, delay | `wide_arrays_of_unequal_values_are_measured_exactly_past_the_memory` |
| `common_name_outlasts_its_cover` | still ignored | `known_issue_common_name_outlasts_its_cover` |
| **changed-files** | | |
| `late_lines_after_a_cut_pass_for_a_correction` | fixed | `late_lines_after_a_cut_leave_the_saved_end` |
| `as_many_lines_after_a_cut_pass_for_a_correction` | fixed | `as_many_lines_after_a_cut_leave_the_saved_end` |
| `half_seen_correction_erases_an_end_that_was_cut_before` | fixed | `a_half_seen_correction_leaves_an_end_that_was_cut_before` |
| `log_trimmed_at_both_ends_passes_for_a_correction` | fixed | `a_log_that_is_trimmed_at_both_ends_keeps_them` |
| `equal_lines_around_an_uploaded_rotation_do_not_alert` | fixed | `equal_lines_around_an_uploaded_rotation_all_alert` |
| `as_many_late_lines_pass_for_a_correction` | fixed | `as_many_late_lines_as_a_log_had_leave_its_own` |
| `cut_last_line_passes_for_an_edited_one` | fixed | `a_last_line_that_is_cut_off_stays_beside_another_of_its_time` |
| `first_overwrite_after_upgrade_swallows_stack_traces` | fixed | `the_first_overwrite_after_an_upgrade_alerts_for_stack_traces_that_both_versions_have` |
| `generation_of_one_second_leaves_its_source` | fixed | `a_generation_of_one_second_alerts_though_the_one_before_has_left_its_source` |
| `log_compressed_under_a_drafts_name_swallows_equal_lines` | fixed | `equal_lines_alert_after_a_log_of_one_instant_is_compressed_under_a_drafts_name` |
| `short_slide_leaves_no_gap_across_an_upgrade` | fixed | `a_short_slide_without_a_copy_leaves_a_gap_across_an_upgrade` |
| `mirrored_generations_that_are_seen_half_copied_double` | fixed | `mirrored_generations_that_are_seen_half_copied_are_shown_once` |
| `archived_start_of_an_object_doubles` | fixed | `the_archived_start_of_an_object_is_shown_once` |
| `slide_after_a_new_zone_doubles_shared_lines` | fixed | `a_slide_after_a_new_zone_shows_the_shared_lines_once` |
| `resent_middle_line_counts_twice` | fixed | `a_line_that_is_sent_again_in_the_next_object_counts_once_and_hides_no_earlier_one` |
| `half_of_a_saved_line_is_another_event` | fixed | `half_of_a_saved_line_is_no_other_event` |
| `archived_start_leaves_a_gap` | fixed | `the_start_of_a_trimmed_log_that_is_archived_afterwards_is_shown_once` |
| `undated_log_under_a_months_name_alerts_again` | fixed | `an_undated_log_alerts_once_under_a_months_name` |
| `half_seen_rewrite_leaves_a_gap_across_an_upgrade` | fixed | `a_half_seen_rewrite_leaves_no_gap_across_an_upgrade` |
| `correction_under_a_new_zone_pages_across_an_upgrade` | fixed | `a_correction_under_a_new_zone_pages_only_for_its_new_line_across_an_upgrade` |
| `rest_stays_behind_when_its_log_moves` | fixed | `a_rest_goes_with_its_log_to_another_source` |
| `log_restored_after_rotations_doubles` | fixed | `a_log_that_is_restored_after_rotations_shows_each_line_once` |
| `deleted_file_returns_trimmed_in_another_source` | fixed | `a_deleted_file_that_returns_trimmed_in_another_source_shows_each_line_once` |
| `log_restored_beside_its_rotated_generation` | fixed | `a_log_that_is_restored_beside_its_rotated_generation_is_a_copy_of_that` |
| `saved_end_doubles_if_its_copy_comes_before_the_next_log` | fixed | `a_saved_end_is_shown_once_if_its_copy_comes_before_the_next_log` |
| `unpacked_twin_doubles` | fixed | `a_log_that_is_unpacked_beside_its_archive_is_shown_once` |
| `archived_start_doubles_records_of_several_lines` | fixed | `an_archived_start_doubles_no_record_of_several_lines` |
| `copy_that_ends_inside_a_record_counts_its_half` | fixed | `half_a_saved_record_at_the_end_of_a_copy_is_not_counted` |
| `earlier_releases_deleted_log_returns_in_another_source` | fixed | `an_earlier_releases_deleted_log_that_returns_in_another_source_is_shown_once` |
| `excluded_log_stays_beside_its_twin` | fixed | `an_excluded_log_gives_way_to_its_compressed_twin` |
| `log_rewritten_and_rotated_unseen_doubles` | fixed | `a_log_that_is_rewritten_and_rotated_unseen_shows_each_line_once` |
| `mirror_of_zeek_doubles` | fixed | `a_mirror_of_zeek_that_brings_the_archived_log_first_shows_each_line_once` |
| `source_removed_in_mid_rotation_repeats_alerts` | fixed | `a_source_that_is_removed_in_mid_rotation_repeats_no_alert` |
| `truncation_doubles_a_log_of_0_2_0` | fixed | `a_log_of_0_2_0_that_is_truncated_during_the_upgrade_is_shown_once` |
| `abandoned_download_is_a_gap` | fixed | `an_abandoned_download_is_no_gap` |
| `download_of_an_undated_log_alerts_again` | fixed | `a_download_of_an_undated_log_alerts_once` |
| `download_with_a_hole_doubles` | fixed | `a_download_that_is_read_with_a_hole_doubles_nothing` |
| `expired_lines_leave_a_gap_if_their_export_grew` | fixed | `lines_that_had_expired_leave_no_gap_when_they_slide_out_of_an_export_that_grew` |
| `object_that_is_overwritten_before_its_twin_moves_doubles` | fixed | `an_object_that_is_overwritten_before_its_twin_moves_is_shown_once` |
| `stalled_compression_doubles` | fixed | `a_compression_that_stalls_doubles_nothing` |
| `stalled_download_alerts_again` | fixed | `a_download_that_stalls_doubles_nothing` |
| `undated_log_that_is_truncated_in_a_split_alerts_again` | fixed | `an_undated_log_that_is_copied_and_truncated_in_a_split_alerts_once` |
| `old_copy_of_a_touched_log_doubles` | fixed | `an_old_copy_of_a_log_that_was_touched_since_is_shown_once` |
| `sliding_export_reads_more_with_age` | fixed | `an_upload_of_a_sliding_export_reads_no_more_as_the_export_ages` |
| `log_that_looks_like_a_download_waits` | fixed | `a_dated_log_that_looks_like_a_download_alerts_at_once` |
| `pending_file_vanishes_during_restart` | still ignored | `known_issue_pending_file_vanishes_during_restart` |
| `hidden_folder_is_not_read` | fixed | `the_logs_of_a_hidden_folder_are_read_and_may_be_left_to_a_source_of_their_own` |
| `log_named_like_a_transfer_is_not_read` | fixed | `a_log_that_is_named_like_a_transfer_is_read_once_it_has_lasted` |
| `partly_expired_copy_keeps_its_old_reading` | still ignored when this was read; fixed since | `what_has_not_expired_of_a_copy_is_read_again` |
| `copy_with_millions_of_asides_keeps_its_old_reading` | **stands**, shown in `status` | `a_copy_with_millions_of_asides_keeps_its_lines_and_is_reported_as_kept` |
| `old_export_loses_merged_copies` | limit, partial answer | `copies_that_were_merged_away_after_an_export_are_a_gap_until_they_are_dismissed` |
| `ring_of_fixed_date_is_not_followed` | fixed | `a_line_that_is_written_over_an_old_one_with_no_new_date_is_read` |
| `sliding_export_pages_for_old_lines` | **stands**, unless `--copy always` | `a_sliding_export_pages_a_newer_rule_for_old_lines_only_if_the_index_has_no_copy_of_them` |
| `expired_object_pages_when_copied_in_place` | fixed | `an_expired_object_that_is_copied_in_place_pages_nobody` |
| `rewritten_file_brings_expired_lines_back` | fixed, by a new promise | `expired_lines_come_back_once_and_alert_once_whatever_becomes_of_their_log` |
| `old_file_of_many_pages_when_compressed` | fixed | `an_old_file_of_many_that_is_compressed_and_loses_its_date_pages_nobody` |
| `log_that_0_2_0_failed_pages_if_it_grows` | pair, `--overwrites merge` | `a_longer_log_that_0_2_0_failed_pages_whole_unless_versions_are_merged` |
| `lag_of_file_uploaded_again` | fixed | `a_file_that_was_uploaded_again_before_it_was_noted_keeps_its_age_through_a_restart` |
| `removing_the_outer_source_of_an_old_pair_repeats_its_last_alerts` | fixed | `removing_the_outer_source_of_an_old_pair_repeats_no_alert` |
| `shared_lines_count_twice_just_after_an_exclusion` | limit, partial answer | `an_old_pair_is_marked_as_dividing_for_as_long_as_both_have_a_line` |
| `copy_under_another_name_lowers_the_lag` | fixed | `a_log_that_is_copied_to_any_name_while_every_node_is_down_keeps_its_age` |
| `half_a_cell_that_looks_like_rows_is_judged` | pair, `format` | `half_a_cell_that_looks_like_rows_is_rows_unless_the_format_says_csv` |
| `version_replaced_within_its_second_is_taken_for_lost` | fixed | `of_two_uploads_in_one_second_the_one_that_was_read_after_the_other_was_found_is_the_later` |
| `earlier_releases_expired_log_comes_back` | fixed, by a new promise | `an_expired_log_of_any_release_comes_back_once_if_it_grows_or_is_renamed_first` |
| `expired_log_pages_after_an_hour_away` | fixed | `an_expired_log_that_returns_after_an_hour_under_another_name_pages_nobody` |
| `gap_stays_when_its_log_turns_up_compressed` | fixed | `a_gap_ends_when_its_log_turns_up_compressed` |
| `mirrored_generation_seen_as_an_old_draft_doubles` | pair, `--overwrites merge` | `a_mirrored_generation_that_is_seen_as_a_draft_with_an_old_date_counts_once` |
| `object_that_is_rotated_as_an_old_pair_is_divided_doubles` | fixed | `an_object_that_is_rotated_as_an_old_pair_is_divided_is_shown_once` |
| `inner_source_of_an_old_pair_waits_while_a_file_keeps_being_replaced` | limit, delay | `a_file_that_is_replaced_faster_than_an_old_pair_reads_it_shows_in_the_lag_until_it_is_read` |
| `rewrite_with_scattered_times_stays_beside_the_old` | pair, `--overwrites replace` | `a_rewrite_with_scattered_times_stays_beside_its_log_or_replaces_it` |
| `one_repeated_last_line_is_another_event` | pair, `--overwrites merge` | `one_repeated_last_line_is_another_event_unless_it_is_merged` |
| `series_repeats_one_last_line` | pair, `--overwrites merge` | `a_repeated_last_line_is_another_event_unless_versions_are_merged` |
| `sliding_export_doubles_its_only_shared_line` | pair, `--overwrites merge` | `a_line_of_the_last_instant_that_the_next_version_has_too_is_another_event_unless_the_source_merges` |
| `misdated_last_lines_stay` | pair, `--overwrites replace` | `two_misdated_last_lines_stay_unless_they_are_replaced` |
| `old_undated_generation_beside_its_compressed_form_alerts_again` | pair, `--overwrites merge` | `an_undated_generation_that_stays_beside_its_next_name_alerts_again_unless_it_is_merged` |
| `redacted_first_line_leaves_a_gap` | pair, `--overwrites replace` | `a_redacted_first_line_of_a_local_log_leaves_no_gap` |
| `undated_copy_ahead_of_its_log_alerts_again` | pair, `--overwrites merge` | `an_undated_copy_that_stays_ahead_of_its_log_alerts_again_unless_it_is_merged` |
| `correction_with_a_visible_backup_pages_again` | pair, `--exclude` | `a_correction_beside_its_backup_pages_again_unless_backups_are_excluded` |
| `rewritten_file_without_times_alerts_again` | pair, `--overwrites merge` | `a_rewritten_file_without_times_alerts_again_unless_it_is_merged` |
| `hidden_log_stays_beside_its_longer_copy` | pair, `--overwrites merge` | `an_undated_hidden_log_stays_beside_its_longer_copy_unless_it_is_merged` |
| `log_that_is_cut_short_in_a_split_and_restored_doubles_its_end` | pair, `--overwrites merge` | `an_undated_log_that_is_cut_short_in_a_split_and_restored_is_a_next_one_unless_the_source_merges` |
| `redacted_end_of_a_busy_log_stays` | pair, `--overwrites replace` | `the_redacted_end_of_a_busy_log_stays_unless_it_is_replaced` |
| `replaced_log_doubles_beside_a_shorter_copy` | pair, `--overwrites merge` | `a_log_that_is_replaced_beside_a_shorter_copy_doubles_at_most_its_last_instant` |
| `start_appended_to_an_archive_doubles` | pair, `--overwrites replace` | `lines_that_are_appended_to_an_archive_and_then_trimmed_stay_in_both_unless_they_are_replaced` |
| `undated_log_that_returns_in_another_source_doubles` | pair, `--overwrites merge` | `an_undated_log_that_returns_in_another_source_is_a_next_one_unless_that_merges` |
| `deleted_rows_of_a_busy_export_stay` | pair, `--overwrites replace` | `deleted_rows_of_a_busy_export_stay_unless_they_are_replaced` |
| **counting** | | |
| `sequence_across_32_generations_is_missed` | fixed | `a_sequence_is_found_across_32_generations` |
| `like_line_of_another_source_replaces_a_removed_sources_match` | fixed | `a_like_line_of_another_source_counts_beside_a_removed_sources_match` |
| `rule_saved_during_a_backfill_cuts_a_window` | fixed | `a_rule_that_is_saved_or_enabled_during_a_backfill_judges_no_window_that_it_cuts` |
| `line_that_lands_again_at_another_time_counts_twice` | fixed | `a_line_that_lands_again_at_another_time_counts_once` |
| `reindexing_one_of_two_sources_cuts_a_window` | fixed | `reindexing_one_of_two_sources_gives_no_verdict_until_the_other_follows_however_late` |
| `dated_line_counts_twice_if_it_lands_again_under_another_number` | fixed | `a_line_that_lands_again_under_another_number_counts_once` |
| `half_line_counts_again_beside_another_rule` | fixed | `a_half_written_line_counts_once_although_another_rules_value_was_cut` |
| `counting_past_its_budget` | fixed | `counting_a_hundred_times_past_its_memory_misses_no_alert` |
| `stuck_file_holds_verdicts` | pair, the rule's `sources` | `a_stuck_file_holds_a_verdict_that_it_could_undo_unless_the_rule_leaves_its_source_out` |
| `thousands_of_future_dates_withhold_a_verdict` | fixed | `nor_do_those_of_thousands_of_future_dates` |
| **delivery** | | |
| `understated_rest_cuts_messages_up` | fixed | `a_receiver_that_needs_more_rest_than_it_asks_for_gets_whole_messages` |
| `limit_without_retry_after_is_slow` | fixed | `a_limit_without_retry_after_is_learnt` |
| `rejected_message_blocks_its_rule_past_ten_thousand` | limit, delay | `past_ten_thousand_rejected_messages_the_next_waits_in_its_lane_and_in_the_backlog` |
| `one_rules_long_rest_delays_the_others` | pair, `--retry-after` | `a_long_retry_after_holds_for_all_rules_unless_it_is_set_to_mean_one_message` |
| **layout** | | |
| `long_cut_message_swallows_others_beyond_ascii` | fixed | `a_long_cut_message_swallows_no_others_beyond_ascii` |
| `tomcats_inner_quotes_stay_doubled` | fixed | `a_quote_that_tomcat_has_doubled_is_one` |
| `request_redates_a_modsecurity_entry` | fixed | `nothing_in_a_request_parts_or_redates_its_entry` |
| `encoding_changes_in_line` | limit, partial answer | `lines_that_could_not_be_decoded_give_no_all_clear_until_they_are_dismissed` |
| `decoding_limits_are_silent` | limit, partial answer | `values_past_the_limits_of_decoding_cost_only_the_times_of_their_files` |
| `cut_message_joins_the_one_before` | fixed | `a_message_that_is_cut_in_its_count_or_after_another_joins_none` |
| `one_character_line_in_utf16` | pair, `encoding` | `a_letter_of_gurmukhi_is_a_line_of_one_character_if_the_source_says_utf8` |
| `encoding_changes_in_file` | pair, `encoding`; zstd after text is a limit | `an_unnamed_code_page_hides_only_what_is_not_ascii` |
| `early_line_feed_joins_text_that_ends_in_returns` | pair, `line_end` | `returns_before_a_line_feed_are_a_clients_unless_they_are_the_line_end` |
| `banner_over_undated_lines_is_no_record` | pair, `format` | `a_banner_with_commas_is_a_header_unless_the_format_says_text` |
| `only_time_yields_to_the_files` | pair, `time_field` | `an_old_time_of_another_moment_yields_to_the_files_unless_a_setting_names_it` |
| `user_name_plants_client` | pair, `log_format` | `the_layout_tells_a_host_from_a_client_with_a_planted_address` |
| `host_taken_for_client` | pair, `log_format` | `a_name_and_an_address_that_may_each_be_the_client_both_meet_rules_and_excuse_nothing` |
| `duration_is_taken_for_a_clock` | pair, `time_format` | `a_leading_clock_is_a_guess_at_the_time_unless_the_layout_has_a_date` |
| `title_that_begins_with_a_time_dates_its_entries` | pair, `time_format` | `a_labelled_time_under_a_dated_line_is_a_guess_until_the_layout_says_how_entries_start` |
| **lenient-input** | | |
| `where_takes_slips_for_text` | fixed | `where_on_rows_refuses_slips` |
| `indented_json_under_a_banner_loses_its_titles` | fixed | `indented_json_under_a_banner_keeps_its_titles` |
| `text_in_a_tuple_or_under_an_unknown_key` | fixed | `text_is_an_entry_in_a_tuple_and_under_an_unknown_key` |
| `repeats_in_no_cycle_are_all_read` | limit, refusal | `a_list_of_too_many_lines_is_refused_whatever_they_repeat` |
| `text_appended_within_a_line_of_utf16` | fixed | `text_may_be_appended_within_a_line_of_utf16` |
| `path_in_a_remark_is_not_sought` | fixed | `a_path_in_a_remark_is_sought_by_its_name` |
| `name_in_a_description_is_swept` | pair, `--column` | `a_name_in_a_description_is_swept_unless_a_column_is_chosen` |
| **nested-fields** | | |
| `time_modifier_ignores_date_order` | fixed | `a_time_modifier_follows_the_date_order` |
| `audit_and_xml_in_a_shippers_json_meet_no_rule` | fixed | `audit_records_and_windows_xml_meet_their_rules_in_a_shippers_json` |
| `reference_to_the_user_of_4688_is_the_creator` | fixed | `a_reference_to_the_user_of_4688_is_to_the_new_processs` |
| `audit_record_after_an_odd_tag_has_no_sequence` | fixed | `an_audit_record_has_its_sequence_after_any_tag` |
| `hash_of_a_process_stands_for_its_file` | fixed | `the_hash_of_a_process_does_not_stand_for_its_file` |
| `quoted_audit_stamp_meets_auditds_rules` | fixed | `a_quoted_audit_stamp_meets_none_of_auditds_rules` |
| `json_in_a_users_name_gives_fields` | pair, `--wrapper` | `what_may_be_a_clients_meets_a_rule_unless_the_source_has_no_wrapper` |
| `filter_ignored_beside_unknown_fields` | pair, `--wrapper` | `what_may_be_an_intruders_excuses_a_line_only_if_the_source_names_its_wrapper` |
| `filter_ignored_after_a_selected_name` | pair, `--wrapper` | `what_may_be_an_intruders_excuses_a_line_only_if_the_source_names_its_wrapper` |
| `filter_ignored_after_a_name_in_two_wrappers` | pair, `--wrapper` | `what_may_be_an_intruders_excuses_a_line_only_if_the_source_names_its_wrapper` |
| `clients_whole_message_makes_a_line_cef` | pair, `format` | `cef_after_a_loggers_header_has_its_own_time_only_if_the_source_is_of_cef` |
| `quote_in_a_path_plants_client` | fixed | `a_quote_in_a_path_plants_no_client` |
| **old-data** | | |
| `an_array_that_an_earlier_version_joined_is_a_value_beside_its_elements` | fixed | `counts_of_0_2_0_go_on_with_its_arrays_parted_and_its_empty_values_known` |
| `a_match_of_an_earlier_version_counts_twice_at_another_time` | fixed | `counts_of_0_3_0_go_on` |
| `namesake_of_an_earlier_release_is_not_known` | fixed | `alerts_that_an_earlier_release_may_have_had_from_a_namesake_are_left_out` |
| `index_moved_by_an_earlier_release_is_taken_for_logs` | fixed | `a_new_source_leaves_out_any_index_that_lies_in_it` |
| **waits-as-proof** | | |
| `brief_lie_is_believed_during_a_mass_loss` | fixed | `a_brief_lie_is_not_believed_during_a_mass_loss` |
| `follower_commits_before_it_notices_another_catalog` | fixed | `a_follower_whose_store_shows_another_catalog_commits_nothing` |
| `sixteen_slow_records_pass_for_a_hang` | fixed | `slow_records_are_no_hang_while_each_gets_done` |
| `batch_that_seems_lost_for_a_minute_is_not_delivered` | fixed | `a_batch_that_seems_lost_for_a_minute_is_delivered` |
| `clock_that_is_wrong_at_the_first_retention_is_believed` | fixed | `a_bound_that_wrong_clocks_set_moves_back_once_both_are_right` |
| `half_document_pages_for_old_lines` | fixed | `finishing_half_a_document_pages_no_newer_rule_for_the_documents_before_it` |
| `stopped_nodes_poll_hides_a_message` | fixed | `the_last_poll_of_a_node_that_has_stopped_gives_its_messages_back` |
| `recovered_node_leaves_its_duty_to_a_broken_one` | fixed | `a_recovered_node_takes_its_duty_back_from_a_broken_one` |
| `late_file_misses_two_minutes` | limit, delay | `a_late_file_that_the_sweep_of_a_large_source_takes_over_two_minutes_to_find_shows_in_the_late_lag` |
| `slow_upload_is_historical` | **stands**, unless `--live-from` | `in_a_large_bucket_a_slow_upload_passes_for_an_old_file_unless_it_is_dated_after_live_from` |
| `half_a_record_alerts_after_a_long_pause` | pair, `writer_patience_seconds` | `half_a_record_that_stands_still_alerts_whether_or_not_its_writer_goes_on` |
