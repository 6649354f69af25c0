# A large notification kept a node from answering

**Found by** a tester of access, a model.

**Showed.** Four posts of `0 0 0 ...`, 20 MB each, held up `/healthz` for 12 s. Nested envelopes took 1.6 GB.

**Cause.** Messages were parsed on the threads that serve. The count of values missed those that no comma parts, and
began anew in each envelope.

**Fix.** One count for the whole message. Large messages, and all other large JSON bodies, are parsed on other threads.

**Test.** `items_count_together_however_they_are_parted_or_wrapped`.

**Cost.** Notifications of over 64 KiB are parsed one at a time.
