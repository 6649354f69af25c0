# Answers over files that keep an old reading

| Option | Verdict |
|---|---|
| A warning | A script gets exit 1 for a line that is there |
| A gap over every file that is due | Every answer is partial for the whole pass, weeks at the target's size, though nearly all files read alike |
| Search old blocks by today's reading | The index prunes by the old times and fields, so lines are still missed, and others come out of order |
| Search a second time, by words alone and over all time, and answer the query both ways in each old block | Chosen. It needs no list of what changed |

Words are the same in both readings, so the index still narrows the second search. Where the two answers differ, those times are a gap.
A search for text alone over all time has the same lines either way, and is not repeated unless its answer is made of their times or fields. Nor is one that starts over 26 hours after the upgrade.

The second search may read 1 GiB, a bound that was chosen and not measured. Past it, or where a block cannot be fetched, the answer is partial.

| Once only kept files remain, and the look fails | Verdict |
|---|---|
| A warning | Was chosen first, and [gave all-clears](bugs/unchecked_kept_file_is_no_gap.md) |
| A gap over all the time before the upgrade | One small kept file would make every scan of over 1 GiB partial for a year |
| Ask the ledger for the kept files, and look again at their times only | Chosen. It passes over up to 1 TiB of newer blocks by their rows. What is still unchecked is a gap up to 26 hours after the last such file landed |

| Lines that had expired by a misread time | Verdict |
|---|---|
| Look past the bound | Merges have dropped them |
| A gap for the whole upgrade | Weeks, for every source with a retention |
| A gap until the files that lie across the bound have had their turn, which comes first | [Chosen](bugs/misdated_lines_expire_in_silence.md) |

It does not see the time that a section's first lines inherited from a misread one. While format 4 is in force there is no second look, since that release's nodes cannot take it.
