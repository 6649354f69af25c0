# A sweep takes a file's name such as `invoice.zip` for a domain, and misses it inside a longer name

**Found by** a tester (a model).

**How it showed.** sweeps.md: a file name is searched for as that text. Only about 40 endings count as a file's, and .zip, .py, .sh, .html and .rtf are not among them. Such a name becomes domain(NAME), even in a column titled `filename` that was chosen with --column, and so is not found after `_` or before a further ending. The sweep exits with 1, while a search for the name in quotes finds the lines. Control: the same lines and list with .rar and .ps1.

**Cause**, as far as it was traced by reading the code of the time: query/src/sweep/hosts.rs is_host_name takes any ending outside FILE_TYPES (no zip, py, sh, html, rtf) for a domain, and the column title does not make the cell Kind::Text (entry.rs target).

**Fix.** Under a title of files, a name is text, in sweeps and in stored lists. Elsewhere nothing tells `invoice.zip` the file from the host, and more endings would be one more word list. So a sweep takes a name with an unusual ending for a host, searches for its text too, and reports it if that finds other lines. A stored list takes it for a host unless `filename:` stands before it. The cost is one more lookup for each such name.

**Test.** `a_files_name_that_could_be_a_hosts_is_not_missed_inside_a_longer_one` in `cli/tests/end_to_end/sweeps.rs`, and `a_name_under_a_title_of_files_is_no_host` in `lists/tests/stored_lists/formats.rs`.
