# Matches that change while they are out of memory

**Found by** a developer (a model), reading the code.

**Cause.** Counting was written for a group that is whole in memory, where a match can be dropped or moved in place. Pages and the scans of
large windows came later, and each assumed that a window depends only on the matches of its own time, as they were stored.

Two of these were suspected from the code, and a third was found while reading for them. Each has a test in `counting/moved.rs` that gives one
history to four sizes of memory.

| Symptom | Why | Now |
|---|---|---|
| After a source was added again in another zone, a line counted at both its times | Its two readings were in pages of different times, and never met. The suspicion was of shifts under a span, but any shift did it | A window with such a line of a removed source asks for its group's matches of all times |
| A large window opened at the time that a burst had before its older lines were found | Scans moved the finding in a copy, but took the window's start from the stored pieces | The move is written to the pages, and the window is then judged from the beginning |
| A burst that was found as historical and as live counted twice beside a late one | The historical one was dropped in a copy too, and only a fresh finding supersedes | The same |

The old line asks, and not the new one, since each live line of the new source would ask for ever. It asks only if the two sources read with
other settings, or its time was a guess, so adding a source again as it was costs nothing more.

Measuring again from the first match that counts was rejected: the stale one would stay in its page, and cut that piece's windows wrongly.

The second case took four drafts to fail. Windows of a few matches came back whole, and then a further search brought the finding's twin into
memory by chance. Markers at a start whose match has gone are now removed too, but no test was seen to fail for that.

## What a match must carry

One more came from asking later for what only the match knew.

- **`counted_sources`.** A match had room for one source, so a finding in several was passed on with none. The alert that counted it then named
  none, and tokens limited to sources did not see it. An alert that a rebuild recalled had lost its sources in the same way, and now takes them
  from its names, unless one has passed to another source. A finding keeps all its sources in the box that holds exact numbers, so a match
  still takes 88 bytes. A table of sets of sources was rejected, since nothing would say when a set can go.
