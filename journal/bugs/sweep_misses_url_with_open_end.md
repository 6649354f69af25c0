# A URL that ends in `?id=` gave an all-clear

**Found by** the tester of hunts (a model).

**How it showed.** `gate.php?id=`, `?id=*` and `/payload_*` found no line with a value there.

**Cause.** The text had to end at a word's edge, so no letter could follow its `=`.

**Fix.** A path or query ends with its last word. A wildcard inside a word also makes a doubt of the URL before that word. A kind of target with an open end would be more exact, but nodes of format 4 could not read it.

**Test.** `a_url_that_ends_before_its_value_finds_every_value`.

**Cost.** `?id=` also finds that host and path with a bare `id`.
