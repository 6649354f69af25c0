# Markup inside an entry gave an all-clear

**Found by** the tester of hunts (a model).

**How it showed.** Markdown's `\_`, doubled backslashes, `["name"]` in a cell, `%APPDATA%\x.exe` and `URL,tag` were searched for letter for letter.

**Cause.** Each is also a valid entry as it stands, and only that reading was searched for.

**Fix.** The other reading is a doubt, so a line that holds it is reported. At first that made every hit of a URL with a comma partial, and a doubt of every pipe's name. A doubt is now dropped if the whole URL explains all its lines, and backslashes are escapes only if all are.

**Test.** `markup_in_an_entry_gives_no_all_clear`, `the_start_of_a_url_is_reported_only_if_further_lines_hold_it`.

**Cost.** A lookup for each such entry.
