# Lines that had expired left a gap when they slid out of an export

**Found by** a tester of the fixes, a model, with an export that also moved to another source. The move plays no part.

**Showed.** After a retention was made longer, the next upload of an export without a copy made answers partial, though every line that it had dropped had expired before.

**Cause.** Only the rest of a copy heeded the [floor](longer_retention_brings_lines_back.md).

**Fix.** The gap starts at the floor, and there is none if it would end there (`rest::lost`).

**Test.** `lines_that_had_expired_leave_no_gap_when_they_slide_out_after_a_longer_retention`.

**Open.** If the export grows first, the gap remains: `known_issue_expired_lines_leave_a_gap_if_their_export_grew`. Its entry then has a floor for its first bytes only, since lines that were added are kept however old. Applying that floor to the whole would hide the loss of such a line, so it was not done.
