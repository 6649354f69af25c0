# A pattern in a rule's sources matched nothing

**Found by** the tester of clients (a model).

**Showed.** `sources: [app, 'aws-*']` was saved, and read no AWS source.

**Cause.** Any text was taken, and compared for equality.

**Fix.** A name that no source can have is refused, by the check that names of sources pass. Expanding patterns would be a feature.

**Test.** `a_slip_that_would_widen_a_filter_or_leave_out_a_source_is_refused_unless_it_was_saved`.

**Cost.** None.
