# The third edition of reading

Searches parse blocks again, so some forty corrections to records, times and fields went into one new edition. Its
resume points are formats 5 and 6. They add the file's habits, and store with each inherited time whether it is a guess.

| Question | Options | Chosen |
|---|---|---|
| What tells a zone from a first word, or gives a year? | Each block's first lines; the file's first 16 KiB and its key | The file's. A block's lines differ with its size |
| How does retention spare a guessed time? | A flag that searches and merges obey; guesses that err late | Guesses that err late: the file's time for an earlier moment or a far-fetched number, the later of two years. For guessed zones, a source with guesses keeps its lines 14 hours longer |
| A lone object with other members and a list of timed elements | One record; split, losing the members; split, sharing them | Sharing, up to 4 KiB. One record would give an export one time, and leave it out past 32 MiB |
| Another encoding within a file | Detect it by line; count it and name the cause | At first counted. Now [UTF-16 and gzip are detected](bugs/encoding_changes_in_file.md), and a code page is only a further reading |
| A line that continues an undated stretch | Look back 32 lines; look back to the section's start | The latter, so that a block's size changes no time. Text with no times at all is parsed twice when indexed |

The earlier edition was checked against the code of 698e884, which indexed the sample logs and 1,500 mangled copies
of each small test input. The new code reopened every block with the same records, times, fields and readings.
