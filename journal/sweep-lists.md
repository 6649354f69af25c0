# No indicator of a list is dropped

**Problem.** A list's layout decided what was read, and every wrong guess about titles, headings or remarks was a silent all-clear.

**Design.** The layout is still read, since only it can say that plain text is an entry. Each entry is a slice of its line or cell. What the entries
leave over, and each entry that is only text, goes through one finder of addresses, names, URLs and hashes (`sweep/spot.rs`). A wrong guess now costs
at worst a further row in the answer.

| Option | Why not |
|---|---|
| More titles and marks | The next list has another |
| Only the finder | Mutexes, paths and user names have no shape, and a URL's end depends on the table's separator |
| Report what is left over, and do not search it | Every feed with a further column would exit with 3, and the lines can be found |
| Search a feed's references too | An analyst who read the report would be a hit, and a large feed would pass the limit |

References are the one exception, and only for names and URLs, where the list itself says that they are references. An indicator in a line that is commented
out is reported, since somebody may have meant to leave it out.

**Cost.** Dotted words in other columns, such as `elf.mirai`, are searched for as names, and count towards the 100,000. File names in prose cells are
not searched for, since descriptions mention `powershell.exe`.

**Test.** `planted.rs` puts over 10,000 indicators in 3,000 seeded lists: tables of five forms, JSON, prose and bullets, with marks that touch them. Each
must be searched for as itself or reported, and under 1% may be only reported.

## Plain text was still dropped

**Problem.** The finder saves only what has a shape. An access key in a column `access_key`, or under `result`, was dropped, and the sweep said complete and no hit.

| Option | Why not, or why |
|---|---|
| Search every cell | `high`, `online` and dates are in every block, so a feed's sweep would read all the logs, and its hits would drown |
| Search cells that look like identifiers | One more guess, which misses `mallory`. A STIX bundle's own IDs would use up the 100,000 |
| Refuse a table without `--column` | Breaks every script that sweeps a feed |
| Name what is left, by column | Chosen. Titles now decide only what is searched by default, and a missing title costs a second run |

Each line or cell is accounted for: what remains once its entries and indicators are taken out is noted under its column. That replaced the three word lists that told a feed's banner
from a commented-out entry: comments are searched as citations were. Parts are read by kind, with `serde_json` and `csv-core`.
The `csv` crate itself cannot skip the space of `"a", "b"`, which ThreatFox writes.

At first it also replaced the guesses at whether a number after an address is a port, a size or the end of a range, and at ranges and masks broken across lines.
That was a mistake. For `203.0.113.0,24`, 0.3.0 said that a line holds an address of the network; naming the column said only that something was not searched, and no
`--column` made it a network. Seven tests had been loosened to accept that. The guesses are back beside the accounting, and so are the assertions.

The exit code was the hard choice. Exiting with 3 whenever a column is named would stop `spoor sweep feed.csv && page` from paging on a hit.
So named columns make only an answer with no hit partial.

**Result.** Fourteen lists, most in the forms of public feeds (URLhaus, ThreatFox, DROP, DShield, OTX, MISP, STIX and others, written from memory), give the same indicators as 0.3.0.
So do 429 of 432 texts taken from the old tests; two of the others now name what they no longer search, and one searches more.
`columns.rs` plants one shapeless text in each of 5,000 lists; each is an entry or is named. The `variants` tool wrote 176 forms of five lists: none lost an entry,
and two with several title rows above the header also searched a title.

**What missed.** The aim was 600 lines for the 2,249 that interpret lists. It was 2,250 before those guesses came back: five files went, and `--column` and the accounting took their place.
The rest reads free text, ranges and odd spellings. Deleting it would turn indicators that are found today into a note, or into a literal search that finds nothing.
