# One denied segment keeps sound ones from being merged

**Found by** a tester (a model).

**How it showed.** One small segment of the index is denied, as when its KMS key was disabled. Every merge is then planned with that segment among its inputs and fails, so no sound segment is merged either (with more than two cores, up to 128 are held back), and `status` shows only a growing merge debt (P82: merging keeps up). In the control the segment can be read.

**Cause**, as far as it was traced by reading the code of 0.5.0: upkeep/src/failure.rs:30 marks only missing and corrupt inputs, and upkeep/src/policy.rs plan_snapshot takes the same segment into each next merge, up to 128 inputs. With one slot (two cores) that merge starves all others; routers with that member fail too.

**It stands.** No fix has been tried.

**Test.** `known_issue_denied_segment_keeps_sound_ones_unmerged`, which is expected to fail.
