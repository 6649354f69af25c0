# A test cut the index off before its source had started

Found by CI, which refused a change for it. It had passed in every local run.

**How it showed.** `a_message_is_deleted_only_after_its_file_is_committed` waited two minutes for an indexing error that never came.

**Cause.** A source reads its list of historical files from the index as it starts. The test took a deleted message as the sign that it had started, but the queue is read
beside that. If the cut comes first, the source reports a listing error and holds the message, which is right, and nothing is ever indexed. The FIFO test had the same race
and was mended in 8fbe27b; its neighbour was overlooked.

**Fix.** The test waits for the source to settle before the cut. Its assertions and limits are unchanged.

**Shown by** a build in which a source starts 3 s late: the old test then waits in vain and the new one passes. The race did not show by itself in over 250 runs under load,
so that this is what CI met is inferred.
