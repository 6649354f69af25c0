# Verdicts on the leads about readers and connectors

A tester (a model) left these without scripts. Tests are given by name.

| Known bug | Verdict | Test |
|---|---|---|
| K21: a file that awaits a new reading gives an all-clear | [Fixed](second-look.md) | `files_that_await_a_new_reading_are_a_gap_only_where_it_would_change_the_answer` |
| K22: a gone file keeps its old reading | [Fixed](bugs/kept_copy_meets_no_newer_rule.md) | `a_gone_file_that_keeps_its_reading_meets_a_newer_rule_by_that_reading_once` |
| K23: ASCII after Shift JIS | Fixed | `a_word_of_ascii_is_found_after_a_character_of_two_bytes` |
| K23: deflate or Brotli after text | Fixed for [deflate](bugs/short_deflate_passes_for_stray_bytes.md) and [Brotli](bugs/short_brotli_passes_for_stray_bytes.md) | `the_shortest_deflate_after_text_may_hide_lines_and_noise_does_not` |
| K24: joined lists, deep paths | [Fixed](bugs/joined_list_meets_no_comparison.md) | `a_comparison_meets_each_item_of_a_joined_list_as_in_the_original`, `lists_are_followed_to_any_depth` |
| K24: commas in values, the text of an object in version 1 | Impossible. `["a,b"]` and `["a","b"]` give the same row, as do `[{"a":1,"b":2}]` and `[{"a":1},{"b":2}]` | |
| K60: an early LF | [A look-alike](bugs/early_line_feed_joins_lines.md), whose pairs meet rules either way | `a_pair_beside_a_return_meets_a_rule_whether_or_not_that_ends_a_line` |
| A date in prose is sure, and beats a first cell | [Fixed](bugs/date_in_prose_is_sure.md) | `a_date_in_prose_is_kept_as_a_guess_unless_a_layout_names_it` |
| K60: a banner with commas; one character among UTF-16 | Look-alikes, which a setting settles. The first gives a warning | `a_banner_with_commas_is_a_header_unless_the_format_says_text` |

| Seen once | Verdict | Test |
|---|---|---|
| After a split, a dismissed file fails again, the parent's rule misses the kind, and the new source is briefly empty and complete | Fixed | `a_kind_that_is_split_off_keeps_all_that_its_parent_had` |
| A star crosses folders | Fixed | `a_deleted_file_without_a_copy_is_a_gap_of_the_kind_that_is_split_off` |
| Two Parquet files in one object | Fixed: it fails with its cause | `two_files_in_one_do_not_pass_for_the_first` |
| Parquet that expands 1,000 times | No bug: a limit, which names a gap and is now in the manual | `a_compression_bomb_is_refused`, for the limit itself |
| `.crc`, `_delta_log` | Fixed | `bookkeeping_is_known_by_its_name_and_what_it_holds` |
| `eventTime` without `time_dt` | [Fixed](bugs/event_time_is_a_number_in_the_lake.md) | `a_test_of_the_event_times_text_meets_the_lakes_number` |
| `responseElements` with `null` or `exists` | `null` is fixed. `exists` is impossible: a null and a missing one give the same row | `a_selection_and_an_exclusion_hold_for_the_same_events_in_each_form` |
| Route 53's own JSON | Fixed | `requests_lookups_and_kubernetes_events_meet_the_rules_of_their_kind` |
| `date` beats `start`; `3:00:00 CH` | Fixed; a marked guess | `no_part_of_a_fields_time_is_passed_over_in_silence` |
| A batch of OTLP is one record | Its time is a marked guess. Parting it is a new format | `a_record_of_many_events_has_the_last_ones_time_as_a_guess` |

| Not tried | Verdict | Test |
|---|---|---|
| CloudFront's Hive layout stays in `aws-other` | No bug, by the code: CloudFront is no kind in any layout, and rules find its rows by their columns | `requests_lookups_and_kubernetes_events_meet_the_rules_of_their_kind` |
| A full temporary folder | No bug | `every_range_reads_back_whatever_the_disk_takes` |
| SNS | No bug against a stand-in | `a_subscription_is_confirmed_at_sns_and_nowhere_else`, `every_shape_gives_its_keys` |
| parquet-mr, Firehose | Still not tried | |
| fastparquet | No bug in one file of 50,000 rows with nulls: each came out as written | None kept |
| Large pages; a kind split off on several nodes, or in a versioned bucket | Still not tried | |
