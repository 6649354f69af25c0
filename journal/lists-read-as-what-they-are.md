# A stored list is read as what it is

## The problem

Twenty-five bugs of 0.5.0 had three causes. The guesser for pasted reports also read stored lists, and decided anew what
each line was. An indicator had one entry, so of two statements about it, their order chose one. And an update started
again whenever its list had changed, which a feed that keeps expiring does every few seconds.

## Reading

| Option | Outcome |
|---|---|
| More cases in the guesser | Not tried. Each would mend one input, and change sweeps too |
| Ask for the kind and the delimiter | Ordinary feeds would need options |
| **Settle them once from the start of the file, and read each statement alone** | Chosen. `lists/src/feed` shares only `spoor_query::shapes` with sweeps |

Fifty-five small files, written in the layouts of common feeds, were added to 0.5.0 and to the new reader. That showed four wrong guesses of the first draft:

- Taking only whole cells lost the address in a table of dates and descriptions, and made the dates its indicators. Descriptions now count where no title says where the indicators are.
- `user,team` with no `--header` became lines such as `ann,red`. It is now a table with no header, and is reported.
- A `.csv` of one column and no header loses its first name to the header. Nothing tells it from Spoor's own export, so the name of the file decides, and `list add` names the title and exits with 3. A list that has had no header keeps being read so.
- A row of merged cells above the header became the header in silence. A header with gaps is now passed over or reported.

Two more guesses were wrong, and lost indicators that 0.5.0 had read:

- Beside a known title, names under any other title were left out, to spare victims. That lost `c2` and `domainname` with exit 0. More titles would be one more word list, so the cells decide: a column of nothing but indicators is taken, and such a cell in a mixed column or in JSON is reported. The cost is that a column of nothing but victims' names is taken, as in 0.5.0.
- An indicator after other words was refused, and with it the lists of nginx and ipset. A line with exactly one now gives it.

A sheet's last row `Total` is a row. Only a list of words could say otherwise.

## Statements

| Option | Outcome |
|---|---|
| Keep the latest `valid_until` | Wrong once that report is revoked |
| An indicator's entry for each statement | Watchers, hunts and alert IDs all need one for each indicator, and each node would hold the repeats |
| **One entry, and reserves that only updates read** | Chosen |

A reserve is an entry that is neither an indicator nor a key, so no stored type changes, and IDs stay as they were. Nodes
of 0.5.0 read it and do nothing with it, so it need not wait for format 7. A reserve is written only where a statement can
outlast the first: in STIX, in MISP and across appended files.

Appending STIX or MISP now reads the stored rows, to find earlier versions. The first draft kept no record of what was withdrawn,
so an earlier version that was appended after its revocation came back. A withdrawal is now a reserve too.

## Updates that are overtaken

| Option | Outcome |
|---|---|
| Commit on top of the other change | Expiry rewrites parts, so the update's marks would name entries that have moved |
| A lock in the node | Expiry may run on another |
| **A register that an overtaken change takes** | Chosen. It decides only who waits, so a lost or stale one costs time and never an entry |

## Cost

One run each of `list add --watch`, on a loaded machine of 32 cores, with optimised development builds of both versions.

| Feed | CPU of the node, before and after | Its peak memory | Held by each node |
|---|--:|--:|--:|
| 5 million lines | 178 s, 57 s | 390 MB, 371 MB | 170.2 MB, 170.2 MB |
| 1 million rows of CSV | 52 s, 24 s | 259 MB, 268 MB | 39.9 MB, 39.9 MB |
| 500,000 indicators of STIX | 36 s, 13 s | 220 MB, 226 MB | 11.6 MB, 11.5 MB |
