# An exclusion was ignored after `app:`, and obeyed after a sentence in capitals

**Showed.** `truncate NOT user=backup` fired on a wrapped `app: {"user":"backup","sql":"truncate"}`, which its search does not find.

**Cause.** Any small letter before the JSON made it a quotation. By the same test `TRUNCATE ACCOUNTS -- {"user":"backup"}` was a
wrapped record, and so was `{"user":"backup"} ran truncate {}`, so an intruder could excuse either.

**Fix.** The text before must be a logger's header: times, levels and names with marks, and a bare word only between a time and
a tag (`records/src/wrapping.rs`). The JSON must reach the end.

**Test.** `an_exclusion_holds_for_a_wrapped_record_but_not_for_json_that_a_message_quotes` in `rules/tests/rules/misses.rs`.

**Limits.** In a `message` beside unknown fields the rule still fires where the search does not
(`known_issue_filter_ignored_beside_unknown_fields`). Such a line has the very shape of an event whose message an intruder
filled. Judging the record without its JSON was weighed: an intruder would put the exploit inside the JSON, and be excused.

A request's path before its body, as in `/admin/truncate {"user":"backup"}`, first passed for a header, and no longer does. But
`truncate: {"user":"backup"}` has the very shape of `app: {...}`, and is excused (`known_issue_json_after_a_label_excuses_its_line`).
