# A format is lost after an unusual prefix

**Showed.** LEEF after Carbon Black's `reason=watchlist.hit`, CEF after four header words, and a request after `x=1` came out as text.

**Cause.** Such a prefix may be the start of a message in which a client wrote the rest.

**Fix.** One line cannot show whether `user=a CEF:...` is a relay's or a client's, so three things count as a prefix:

- Carbon Black's reason, a product's name in capitalised words, and any one word before a request's address.
- Pairs whose keys say where a line came from (`formats/labels.rs`).
- Any pairs or header words, if three and most of the file's first twelve lines have them before an event (`formats/habits.rs`).
  A client might write all those lines. So the pairs stay fields, a header's time stays, and pairs with a time are no prefix.

A message's words after a program's tag are never a prefix, and neither are unknown pairs in a file of one or two lines. Those
need the source's `format`: the same bytes are a client's text in another log.

**Test.** `a_format_is_kept_after_labels_or_a_products_name`, `any_pairs_or_words_are_a_prefix_in_a_file_whose_lines_have_them`,
`a_client_that_fills_a_files_start_still_hides_no_line`, `an_event_follows_carbon_blacks_reason` and
`any_one_word_may_stand_before_a_requests_client` in `records/tests/reading/look_alikes.rs`.
