# A feed whose download was cut at a line's end loses up to half its indicators, with exit code 0

**Found by** a tester (a model).

**How it showed.** A watched feed's download breaks off at a line's end, after 55% of it. It is taken with exit code 0, and a hit of a dropped indicator never pages, even when the whole feed is back. Breaks "a watched list raises exactly one alert for each line and indicator". Control: a cut after 45% is refused, and the hit pages.

**Cause.** `lists/src/update/plausible.rs` doubted only a file that lacked over half of the list, or that ended within a line.

**Fix.** A list remembers the entry that its last whole file ended with. A file that lacks it and brings nothing new is refused for a watched list, unless `--yes` is given. A hash of the last file would not do, since a prefix of any length must be recognised, and feeds change their comments with each download.

**Cost.** A watched feed that really loses its last entries, and gains none, needs `--yes`.

**What is left** is a true look-alike: a cut download that has new entries too has the same bytes as a feed that is sorted newest first and drops its oldest. Such feeds are common, so that file is taken.

**Test.** `a_watched_feed_that_is_cut_at_any_lines_end_changes_nothing`.
