# Pages with further members stayed single records

**Showed.** In a file of `{"Records":[...],"errors":[],"ts":...}`, `id=*` counted 0 of 27,000, in a complete answer.

**Cause.** The fix of `event_taken_for_envelope` took any object with a time for an event. It also left whole any page
with a member after its list, because a block that ends inside the page could not see that member.

**Fix.** No block or section now ends inside a page of up to 256 KiB that has further members, so its elements share them all.
An object with `Records` is an event only if it has a time, something else to say, a short list and no key that only pages have.
The same bytes can be meant either way, and then a page is the safer reading: its elements keep the object's fields.

**Wrong guesses.** `errors` beside any named list made a page of a request's log, whose `data` then gave it an old time
(`an_event_with_errors_or_a_next_step_keeps_its_list_and_its_time`). Sharing members in their order let a long one push out the rest
(`a_long_member_of_a_page_pushes_out_no_other`).

**Cost.** A block may be up to 256 KiB longer.

**Test.** `a_page_gives_its_records_whatever_stands_beside_its_list`, `a_page_of_any_length_gives_its_records` and
`an_elements_own_time_beats_its_pages` in `records/tests/reading/own_records.rs`.
