# An array after an object lost its events

**Found by** a tester of clients and their logs, a model.

**Showed.** PowerShell's mix of objects and arrays gave 0 alerts of 20. The fields were named `.user`.

**Cause.** An array was entered only at the start of a file or after another. As a record, its elements had an empty name.

**Fix.** An array of objects is entered after an ordinary record too, and is no sign that later objects are pages. Where a list is one line of a text log, its elements' fields stand at the top.

**Regression.** A tester of the fixes, a model, found that `[{"id":1}] some text` became two records. An array of up to 16 KiB with text after it in its line is no longer entered. Test: `a_line_of_text_that_starts_with_an_array_is_one_record`.

**Second regression.** The same kind of tester found that `[]`, `;`, `[ {` or a written `\n` after an array then counted as text, so its events were one record. Brackets, separators and written line ends are now passed over before that is judged. Test: `what_joins_arrays_makes_no_text_of_them`.

**Third regression.** The same kind of tester found that `[{...}], {ctx} text` was then split. Up to four further documents are now passed over whole, and anything else after them is text. Test: `text_after_an_array_and_a_brace_is_one_record`.

**Later in a line.** An array after an object, or after another array and a comma, is entered too. That is decided by the same line alone, since a block may end after it. Tests: `an_array_later_in_a_line_is_a_list_of_records` and `documents_and_text_in_one_line_are_framed_alike_however_their_blocks_are_cut`.

**Tests.** `an_array_after_an_object_is_a_list_of_records` in `records/tests/reading/mixed_files.rs`.
