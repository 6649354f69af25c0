# How a date in prose is kept from expiring its line

`ann set the limit to 2020-01-01 00:00:00` may have been written today.

| Option | Verdict |
|---|---|
| Give it the file's time | [Undone](bugs/date_in_prose_is_sure.md): 27 of 70 layouts lost a right time, and a trimmed log of 15 lines gave 27 |
| The same, only if the date is past the retention | The same faults, in any log that is longer than its retention |
| Move the source's bound back, as for guessed zones | One line would bring back years of files |
| Make the file a gap | The line is still not found |
| Keep the date, and let its row reach to the file's time | Chosen |

Merges and the ledger go by a row's end, so they need no change. Such a row lies across the bound for as long as its file's time is within the retention,
so a search across the bound meets it anyway, and only has to give the line. A range that ends before the bound was a gap already.
Workers learn the range's start from bytes after the job, which format 4 passes over.

A row's end is then no line's time, so `max(@time)` reads any row that ends at its file's time and starts over 14 hours before.
