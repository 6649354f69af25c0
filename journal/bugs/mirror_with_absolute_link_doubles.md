# An rsync mirror with an absolute link doubled lines

**Found by** a tester (a model), once. It repeats every time.

**How it showed.** `current` links to `/src/app.log` by its whole path, and `rsync -a` mirrors both on the same machine. 3 lines were shown and alerted as 6.

**Cause.** In the mirror the link still leads to the original, outside the source. So the source has two files on disk with one text, under unrelated names.

**Fix.** None: it is the look-alike of a copy and another host's log. A link to `/other-host/app.log` that says the same gives the same names, dates and bytes, and both are shown. `--exclude current` or `rsync --safe-links` avoids it.

**Test.** None of its own.

**Cost.** None.
