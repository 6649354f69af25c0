# Retention that can be taken back

## The problem

`source set S --retention 365d`, typed by mistake, expired 2,154 matches within seconds and with no warning. Taking it back and
`source reindex` restored nothing, although every file was intact, and a search of those dates said 0, "complete". A clock that was
ahead when the first retention was set did the same.

The promise was "what has expired stays so". Keeping it after a longer retention took *floors* (the old bound, under each segment
that reached below it, carried through merges and cursors) and *expired parts* (byte ranges of each text that no later reading may
index). Four known issues were holes in that machinery: a rewritten file, an earlier release's log and a grown export each brought
lines back or left a false gap. Nobody wants the promise: whoever makes a retention longer wants the lines.

## Options

| | Why not |
|---|---|
| Keep floors, and let `source reindex` lift them | Keeps all of the machinery and its holes, and adds a step that nobody would know of |
| Move the bound back and read nothing | Merges have dropped some blocks and not others, so answers would be short in silence |
| Hide each file as it expires, so that the bound can move back in one commit | Two million IDs a day in the lists of hidden files, which every node holds and which force rewrites of the largest segments |
| A grace period before anything is dropped | One more timer, and a mistake that is noticed later is final again |
| **The bound follows the setting both ways, and files are read again** | |

A restoration has two steps because expired files' blocks lie in segments with nothing but the bound to hide them. The first commit
hides those and moves the bound. A full listing and an order to index again follow, and a last commit ends the gap. A guessed zone
near the bound, a bound that 0.2.0 left behind and a clock that is put right all use the same path, so the indexer's hook before
each commit went too. A 0.3.0 catalog with floors starts a restoration when it is opened.

## Old lines that page

Two known issues paged for expired lines: an object copied over itself, and a local log that came back after an hour. The proposal was
to make any match historical whose line is dated before the bound. It was not taken: a device whose clock has reset to 1970, or
whoever writes a line's time, would silence its own alerts. The cause was that expired files were forgotten. They now keep their row, in
a bucket while the object exists and in a directory for good, at about 134 bytes each.

Objects that are too old to be read get a row only if `source add` listed them, which is up to a million. Giving all of them one would
write five billion rows for a bucket of seven years at two million files a day. Beyond that, an old object that is copied over itself pages.

## What answers say

Making every answer partial that reaches past a bound would make every search of all time partial. So only a range that lies wholly past it
is, and the others get a warning.

The confirmation is asked above a tenth of a source's lines. They are counted from the ledger, since segments mix sources.

## Wrong guesses

- Expiring an entry first left its commit number alone. Every file indexed before a restoration would then have been read again on the day that it expired.
- A run of the promise check seemed to show an overwritten file that was never read. It had been read, all its lines were past the bound, and the listed row was its earlier version's.
