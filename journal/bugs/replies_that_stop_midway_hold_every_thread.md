# Replies that stop midway hold every thread for a minute

**Found by** a tester (a model).

**How it showed.** One source's replies sent half of their body and then nothing, while a read of one byte came whole. A sound source in another bucket waited 37 s at the median, and 71 s at most. Nothing was lost.

**Cause.** A job could not see a reply's bytes until all had come. To tell a slow link from silence it asked for one byte, and if that came it waited for the full 60 s.

**Fix.** The store tells a read's watcher of the bytes as they arrive (`Arrivals`). Once its probe is answered, a job that holds a thread waits only while its reads of that source end or bring 32 KiB within its patience.
That is the step by which the client gives a connection up after 30 s, so the most patient try asks no more than the client does. Tries that hold no thread wait as before, so no file is failed sooner than before.

Dropping the probe for such jobs was tried. It raised the p99 of `alerts_take_about_eight_seconds_when_any_node_has_a_slow_link` from 8.7 s to 9.7 s, over its limit, for a reason that was not traced.
A larger probe was not built: a reply can stop after any number of bytes.

**Test.** `a_thread_waits_for_a_reply_only_while_it_keeps_coming`.

**Cost.** A first try is wasted if a job gets under 16 KiB a second from a source. A file whose first byte comes still takes a thread at its later tries, for 6 s and then 12 s, out of the share that troubled files have.
