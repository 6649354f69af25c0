# Some empty answers exited with 0

**How it showed.** `rule backtest R count` did on a count of zero, and so did a search with no match whose pipe was closed.

**Cause.** The pipeline was parsed without its bar, as a search for the word. A closed pipe was always a success.

**Fix.** The pipeline is parsed as the node parses it. A closed pipe ends the command only after a match.

**Test.** `an_answer_with_no_match_exits_with_1_however_it_is_asked_for_or_read` in `crates/cli/tests/end_to_end/hints.rs`.
