# `rule show` gave another rule

Found by a tester of the clients and connectors, a model, on 1f39d0f.

**How it showed.** A public rule that holds U+202E was printed to a file with that character spelt out. Saved again, it missed.

**Cause.** The command made text inert wherever it went.

**Fix.** It prints as `search` does: exact bytes to a pipe, and inert text to a terminal.

**Test.** `a_rule_that_is_shown_to_a_pipe_can_be_saved_again`.
