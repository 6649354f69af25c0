# Verdicts on clients and their answers

The testers (models) left 23 scripted bugs, six known issues, 22 faults of the page and some leads. All 23 scripts now pass. This is what became of the rest.

| Known issue | Verdict |
|---|---|
| K30, a search's time tells of other sources | **Stands** for paged hunts: [what was tried](bugs/limited_token_timing_oracle.md) |
| K32, the context of another line | Fixed, [by time](bugs/context_by_time_shows_another_line.md) and [for twins](bugs/context_of_identical_twin.md) |
| K51, a count includes a deleted file | No bug: see below |
| K56, status for a revoked token | [Fixed](bugs/cut_off_node_tells_revoked_token.md) |
| K61, shared names and `1,500` | True look-alikes. [The answer now says so](bugs/table_takes_one_reading_in_silence.md), for exactly the lines concerned |
| K65, earlier texts of rules | [Fixed](bugs/earlier_rule_text_is_not_kept.md), for the newest 16 MiB |

**K51.** The promise is that a result omits no indexed line unless it is partial. The index's count omits none, and the search that cannot show the line names its gap.
Marking the count partial would name a range as not covered that it does cover. Reading the blocks instead would turn a right number into a lower one, and a sweep's hit into none.
`a_complete_count_omits_no_line_of_a_deleted_file` holds four kinds of count to this: each is complete exactly if it has the line.

| Row of the page | Verdict |
|---|---|
| 1, half a file of JSON | Fixed: `half_a_file_of_json_is_cut_short_until_the_whole_lands`, and `health.test.js` |
| 2, advice to delete an only copy | Fixed: `health.test.js` |
| 3, drafts after signing out; 5, export; 6, Copy link; 8, an excluded value; 9, a deleted file's gap; 10, remarks; 11, delivery; 12, a stale test; 13, a removed rule's alerts; 15, a node that was down; 16, overload; 21, narrow windows; 22, a column named `404` | [Fixed](bugs/page_shows_what_was_not_asked.md): `shown.test.js` |
| 4, a stage without its bar | It gets a hint with the right spelling: `habits.rs`. It is not refused, since `count by` are also words of logs |
| 7, a ticked source and the histogram | Fixed in `search.js`. No test of its own |
| 14, withheld figures; 18, a reader's editor | Fixed: `limited.test.js`, `friction.test.js` |
| 17, `spoor up` | [Fixed](bugs/up_exits_once_there_are_tokens.md) |
| 19, Save as rule | [Fixed](bugs/save_as_rule_keeps_source_condition.md) |
| 20, empty values and a field named `count` | Fixed. Only the second has a test |

| Lead | Verdict |
|---|---|
| A sweep does not account for its rows | [Fixed](bugs/sweep_rows_are_not_summed.md) |
| Rows parsed as log lines; `@source` dropped by other readers; a rest's count of records | Fixed with their scripted bugs |
| Rights are checked route by route | [Handlers get views](views-of-the-catalog.md) |
| A zone in brackets | [Fixed](bugs/zone_in_brackets_is_utc.md) |
| A sum of over 38 digits | [Fixed](bugs/rows_round_numbers_inside_objects.md) |
| `="0123"`, `1.11E+11`, an object under a key, Markdown's columns | [Fixed](bugs/sweep_takes_row_for_new_header.md) |
| `fields` past the limits of decoding | Fixed: `chosen_fields_are_partial_over_values_that_could_not_be_decoded` |
| Regular expressions on `@file` stay in the quick lane | No wrong answer, and 60 at once did no harm |
| A token revoked during a backup | From the code only: the backup goes on, as any change that has begun |
| A container's real limit on memory; TLS | Still not tried |
