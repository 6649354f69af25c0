# Reading more shapes of list lost entries of others

**Found by** a tester of the fixes, a model, after [this](list_shapes_give_the_all_clear.md) and [this](one_odd_line_hides_a_json_list.md). Most gave the all-clear.

| List | Cause | Now |
|---|---|---|
| A row whose only cell is a quoted path | It was taken for a string of JSON | The table comes first |
| An array of paths typed by hand | `\t` and `\b` were escapes | They stay as typed |
| An array over several lines | It was only reported | It is free text |
| Bars in quotes, in `text:` or after their table | All became tabs | Only those of rows do. A line that may be either is read both ways (`sweep/bars.rs`) |
| A table with bars under a title, or with `id` | Only the first line could head it, with two known titles | It is a table |
| A file's name in a remark, in such a row or line of JSON | Remarks give none | It is sought, as in free text |
| `labels` under `indicators` | Its words were entries | They are not |
| `&#38;`, or `&amp;` in a URL without a scheme | It was cut at the semicolon | It is sought with `&` too |
| Python's `True` and `None` | The line was free text | It is JSON |
| UTF-8 after UTF-16, or a missing line end | It was read as Chinese | It is UTF-8 if it holds an indicator |

**Tests.** `query/tests/query/list_shapes.rs`.

**Open.** `known_issue_text_appended_within_a_line_of_utf16`, where no line end marks the change, and `known_issue_indented_json_under_a_banner_loses_its_titles`. No fix was tried for them, or for `known_issue_text_in_a_tuple_or_under_an_unknown_key`.
