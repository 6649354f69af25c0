# Answers over files that keep an old reading

| Option | Verdict |
|---|---|
| A warning | A script gets exit 1 for a line that is there |
| A gap over every file that is due | Every answer is partial for the whole pass, weeks at the target's size, though nearly all files read alike |
| Search old blocks by today's reading | The index prunes by the old times and fields, so lines are still missed, and others come out of order |
| Search a second time, by words alone and over all time, and answer the query both ways in each old block | Chosen. It needs no list of what changed |

Words are the same in both readings, so the index still narrows the second search. Where the two answers differ, those times are a gap.
A search for text alone over all time has the same lines either way, and is not repeated. Nor is one that starts over 26 hours after the upgrade.

The second search may read 1 GiB, a bound that was chosen and not measured. Past it, or where a block cannot be fetched, the answer is partial.
Once only kept files remain, the bound gives just the warning, and so does a scan's unreadable block: one archived file would else make every scan partial for a year.

It does not see lines that had expired by a misread time, or the time that a section's first lines inherited from a misread one.
