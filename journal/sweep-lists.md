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
