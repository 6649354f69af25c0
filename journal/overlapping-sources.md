# One file, one source

## The problem

A line is a source, a key and a record number. So a folder that was added twice, or inside another source, or reached by a link,
showed and alerted every line twice, and doubled every count. New pairs can be refused, but 0.2.0 has stored some.

## Options for a stored pair

These were settled by argument.

| Option | Why not |
|---|---|
| Remove the younger source | Rules, tokens and saved searches name it, and would silently match nothing |
| Give each file to one source | The same silent zero for `--source` and for a token limited to the other |
| Drop equal lines from answers | Counts come from the index without reading lines, and equal text is not a duplicate |
| **Index both; a query or rule that covers both takes the lines from the outer one** | The files are indexed twice, and a file may show as saved under the inner source a moment before the outer one has it |

That holds only where the outer source has every line and reads it alike. With other reading settings the two have different
records, and dropping either could lose a match, so such a pair is only named in `status`. Where the outer source has given lines up
to retention, the inner one answers for that time.

## New sources

Folders are compared by device and inode, which sees through links and bind mounts. Two sources on one folder with opposite
exclusions are the only way to read two formats there differently, so the refusal goes by the first page of files and not by the URLs.
Two calls at once both pass the check, so each looks again after its commit and the later one withdraws.

A listing leaves out a link to a file that some source has under its own name. That alone would not do for a folder that is added after
a link to it was indexed, so adding a folder also searches the other sources for links, for up to 2 s.

## Old pairs under the rules for changed files

Both sources of a pair from 0.2.0 have an entry for one text. A version took one of the two, so a log that was rotated, copied or compressed during the division left the other
behind as gone lines: 5 or 6 shown for 3 or 4. A version now takes one whole text from each source, if that has left its file and states two times. Refusing to start on such a pair
would have been simpler, but an index must open.

Between the exclusion and the end of those commits, searches can take the shared files from neither source alone: the outer one may be ahead by a line, and the inner one has the newer files. So the catalog marks
the outer source, and answers over both are partial until a listing of each has ended. Removing the outer source leaves the inner one a memory of what it had read further, which a rule that reads only the inner source then records as historical.
