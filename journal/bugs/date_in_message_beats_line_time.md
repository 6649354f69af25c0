# A date in the message beat the line's time

**Showed.** `INFO <time> … start=2019-01-01` was dated 2019.

**Cause.** Unless the time came first in the line, named fields were tried before the text.

**Fix.** A time that is no pair's value wins, unless a field such as `ts` stands before it. JSON inside a line yields to
the line's own pairs.

**Test.** `a_date_in_the_message_yields_to_the_lines_time` in `records/tests/reading/own_times.rs`.
