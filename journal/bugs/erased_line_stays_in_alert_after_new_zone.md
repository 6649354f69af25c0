# An erased line stayed in its alert after a change of zone

**Found by** a tester (a model).

**How it showed.** A line alerted, its source was given a `--timezone`, and the line was erased. Its alert kept the text.

**Cause.** Only alerts whose recorded time lay among the dismissed lines' present times were looked at.

**Fix.** [The dismissed text's copy says which matches are its own](../erasing-from-alerts.md#only-what-the-text-holds), whatever their times, and under the names that it had in other sources too.

**Test.** `they_leave_them_though_another_zone_has_moved_their_times`.

**What stands.** A file without a copy still goes by its times.
