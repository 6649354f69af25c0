# Hints for an empty answer

## The problem

`Image="*evil.exe"`, `-user:*`, `hops[0].name=gw`, `usre=ann` and `203.0.113.9:443` were all valid, and all gave a bare zero
on logs that held what was meant. An analyst takes that for an all-clear.

## Refuse, reinterpret or hint

| Option | Why not, or why |
|---|---|
| Do what was meant | Each has a stated meaning, and real uses: `-enc` and `"*"` are text that hunters look for. Saved rules would change silently |
| Refuse | Saved rules would stop parsing. Kept for what nobody means: defanged names, curly quotes, and now invisible characters, which also spoil one branch of an `OR` where no hint would show |
| Hint when nothing is found | Chosen. It costs nothing when there are results, and a wrong guess costs a sentence |

The habits are a table of patterns over each term as written, since the parsed tree has lost the quotes.

## Knowing that no record has a field

| Option | Cost | Fault |
|---|---|---|
| Field names in the index (not built) | work for every field of every record, on the path that is already too slow; a new format | says nothing of segments that earlier releases wrote |
| A list of names for each source in the catalog (not built) | unbounded, for JSON with IDs as keys | the same; and it ignores the time range |
| Look the name up as a word | one hunt | CSV and known formats have their names in no line |
| Only sample the newest lines | one small read | in a folder of mixed formats it calls most real fields missing |
| Further searches, as the caller | below | chosen |

The zero misleads only if the *value* is somewhere. Text terms are not tied to a field, so finding that out is one more
hunt, and its lines show which field holds the value. Numbers are indexed by the field's name, so `f>-1e37` says whether
any line has a number there. Up to 256 MiB, `f=*` settles it. Each hint is worded as just what was established.
Since these are ordinary searches with the caller's sources, there is no second path to guard for limited tokens.

On 1.5 GB of generated logs in a directory, with a debug build on 4 cores of a busy machine, in milliseconds, three runs each:

| Query that finds nothing | The search | With its hints |
|---|---|---|
| `203.0.113.250`, `nosuchword` | 0 to 5 | 1 to 9; no further search |
| `srcaddr=203.0.113.250`, the value is nowhere | 0 to 1 | 1 to 3; one further hunt |
| `srcadr=10.5.188.203` | 328, then 0 to 5 | 551, then 41 to 52 |
| `EventID=9999`, a true zero | 1 to 6 | 163 to 220 |
| `action=ACCEPT dstport=99999`, a true zero | 0 to 3 | 353 to 450 |
| `EvntID>5`, sampling 100 lines of each of 8 sources (now 20) | 0 to 1 | 1,519 to 2,124 |

So a true zero that names a field pays for finding one line with that field. At any size each further search is capped at
256 MiB, and all at 5 seconds; this was not measured beyond 1.5 GB.

## Answers that are not empty

`| count by usre` and `NOT usre=x` give too much rather than nothing, and exclusions are common, so they may cost little. A group that is not
null settles the first, and the name in a returned line the second. Otherwise one search for ten matches looks for a field spelt alike, and only
then are the searches above made. On 160 MB (debug build, busy machine, one run) a right exclusion added 0 to 5 ms, and a hint took 200 to 500 ms.

## A common word in a field

`UserName=report` found nothing in 0.1 s, and its summary then waited over a second for hints. Sent one by one, the search for the word anywhere took 0.3 s.
`UserName:report`, for the hint that `=` needs the whole value, took 1.2 s and 500 to 800 requests. The index has no term for a part of a field, so that search read the word's blocks in waves, up to its 256 MiB.

| Option | Verdict |
|---|---|
| Ask for the field's name as a word too | It is in no line of a CSV, and `user` is everywhere. Not built |
| Run the two searches side by side | The same requests, and 1.2 s. Not built |
| Search the field only if one of the newest 100 lines with the word has it there | Chosen. Those lines are fetched anyway |

Small logs and rarer values are searched as before. In large ones the hint is now missed if only older lines have the word in that field. At the target's size, 256 MiB were the last seconds anyway.

On `spoor-lab peak --size 2GB --hold`, five words, in three alternate runs at a load of about 80:

| | Median, ms | Slowest, ms | Requests a hunt |
|---|---|---|---|
| Before | 1,325; 1,249; 1,327 | 1,622 | 711 to 739 |
| After | 445; 545; 487 | 796 | 174 to 205 |

What is left is the search for the word, which the hint about a misspelt field needs.

Each further search also waited for the bucket twice, since the estimate of its cost confirmed a snapshot of its own. That now uses the one at hand, which the answer has just confirmed.
It saves one round trip, about 30 ms, of each step. On a year's shape at a load of 90, that is hardly more than the noise:

| Median ms, three runs in turn | Before | After |
|---|--:|--:|
| Eight common words, in another field each run | 449, 508, 798 | 478, 431, 704 |
| Nine absent addresses in a field | 232, 232, 207 | 214, 201, 234 |

**So it still takes over 0.4 s.** The floor of this design is the empty answer, 0.1 s, and then the newest 100 lines with the word, 0.3 s. Ten lines take 0.24 s, but are a poor sample of mixed sources.
Starting both searches together would hide the first, and double every search of a field that does find something. Neither was built.

## Wrong guesses

- An answer that read no block seemed to prove that the value is nowhere, which would have saved the further hunt. A
  repeated hunt reads none either, so the hint would have gone on the second try.
- The first version said that the newest lines have no `EventId`, and offered `resp_bytes=7`. It was true and useless: the sample
  came from one source, and any field may hold a 7. Now a test that passes on some line ends the matter, and only names count for numbers.
