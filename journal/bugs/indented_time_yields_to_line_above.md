# An indented time yields to the line above

**Showed.** A line that starts with an indent, a priority or `[tag] "` and an older time took the time of the line above.

**Cause.** Any indent, quote or `>` made the time a value that a message mentions.

**Fix.** A time that opens its line and has a message after it is the line's own. So is one after a host's label in small letters, as `web1: <time> text`. An indented list of dated items within an entry has its own times again, as in the second edition.

**Test.** `a_time_that_opens_a_message_is_its_own_however_it_is_set_off`.
