# An exclusion was ignored after `app:`, and obeyed after a sentence in capitals

**Showed.** `truncate NOT user=backup` fired on a wrapped `app: {"user":"backup","sql":"truncate"}`, which its search does not find.

**Cause.** Any small letter before the JSON made it a quotation. By the same test `TRUNCATE ACCOUNTS -- {"user":"backup"}` was a
wrapped record, and so was `{"user":"backup"} ran truncate {}`, so an intruder could excuse either.

**Fix.** The text before must be a logger's header: times, levels and names with marks, and a bare word only between a time and
a tag (`records/src/wrapping.rs`). The JSON must reach the end.

**Test.** `an_exclusion_holds_for_a_wrapped_record_but_not_for_json_that_a_message_quotes` in `rules/tests/rules/misses.rs`.

**A second dodge.** `truncate: {"user":"backup"}` has the very shape of `app: {...}`, and `mimikatz.exe sekurlsa::logonpasswords {"user":"backup"}`
passed for a header too. No list of shapes can tell them apart. So a rule now also fires if the line with its JSON cut out meets it, and would
not without the header's names (`Record::holds_as_written`). Test: `wrapped_json_cannot_excuse_the_name_before_it_but_still_excuses_what_other_fields_meet`.
Python's `INFO:root:` is a header now. An excused line that has names is parsed twice more.

That made a rule which selects a wrapped syslog line by its program ignore its exclusion. The syslog reader now says where the message
starts, as it does for a bare line, and only names in the message count. Test: `an_exclusion_holds_for_a_wrapped_syslog_line_that_is_selected_by_its_host_or_program`.

**No fix is possible** for two pairs of lines, which differ only in words that mean nothing to Spoor. Of each pair one should fire and one
should not. Both fire, since a missed alert is worse than a false one. An exclusion by the full path (`log.user`, `message.user`) holds for all.

| Should not fire | Should | Test |
|---|---|---|
| `billing: {"user":"backup"}`, for `billing NOT user=backup` | `truncate: {"user":"backup"}`, for `truncate NOT user=backup` | `known_issue_filter_ignored_after_a_selected_name` |
| A shipper's `{"cost_centre":"a","message":"{...}"}` | An event `{"actor":"eve","message":"{...}"}`, whose message an intruder filled with an exploit and an excuse | `known_issue_filter_ignored_beside_unknown_fields` |

Both lines that should fire are tests in `misses.rs`. Renaming a word turns each into its known issue, so code that passed both would have to know those words.

A program that logs a client's text as the whole of its line lets that client write any record, wrapped or not.
