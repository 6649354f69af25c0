# Results did not say that times were guessed

**Showed.** A first sighting and a sweep gave the file's date as a fact.

**Cause.** Only a search with a time range warned.

**Fix.** Every search and sweep does. The test that a search with no range counts no guesses asked for the bug, and now
asks for the count.

**Test.** `guesses_are_counted_and_name_their_setting` in `cli/tests/end_to_end/reading.rs`.
