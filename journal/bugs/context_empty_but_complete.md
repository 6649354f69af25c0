# Context was empty and complete

**How it showed.** It happened when the file was replaced during the request.

**Cause.** The file's times came from one snapshot, and the search used a later one.

**Fix.** The search uses the same snapshot, and asks for that version of the file by its ID.

**Test.** `a_file_that_is_replaced_meanwhile_gives_its_lines_or_says_why_not` in `crates/search/tests/cluster/surroundings.rs`.
