# A JSON list that grew from one element doubled it

**Found by** a tester (a model).

**How it showed.** `[a]` became `[a,b]`, and `a` was shown and alerted twice.

**Cause.** A list loses its closing bracket as it grows, so it does not start with its old bytes. Its lines had to be evidence, which takes two times.

**Fix.** A JSON document that has every record of its last version in place, and more, has grown, as a log of lines would have.

**Test.** `a_list_that_grows_from_one_element_shows_it_once` in `indexer/tests/histories/rewrites.rs`.

**Cost.** A JSON file that is replaced by a longer one has all its saved lines read, even if their times do not meet.
