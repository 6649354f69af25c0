# A sweep takes a file's name such as `invoice.zip` for a domain, and misses it inside a longer name

**Found by** a tester (a model).

**How it showed.** sweeps.md: a file name is searched for as that text. Only about 40 endings count as a file's, and .zip, .py, .sh, .html and .rtf are not among them. Such a name becomes domain(NAME), even in a column titled `filename` that was chosen with --column, and so is not found after `_` or before a further ending. The sweep exits with 1, while a search for the name in quotes finds the lines. Control: the same lines and list with .rar and .ps1.

**Cause**, as far as it was traced by reading the code of the time: query/src/sweep/hosts.rs is_host_name takes any ending outside FILE_TYPES (no zip, py, sh, html, rtf) for a domain, and the column title does not make the cell Kind::Text (entry.rs target).

**It stands.** No fix has been tried.

**Test.** `known_issue_listed_file_name_is_sought_as_a_domain`, which is expected to fail.
