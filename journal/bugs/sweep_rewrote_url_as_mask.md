# A sweep rewrote a part of a URL as a mask

**Found by** a tester of the fixes, a model. `http://203.0.113.9/0xffffff00/a.exe` gave an all-clear. And `~198.51.100.200` below another address gave hits for all between.

**Cause.** [The fix for masks and broken ranges](sweep_misses_masks_and_broken_ranges.md) took any such number for a mask, and any sign at a line's start for a joint.

**Fix.** A word with a second slash has no mask. A sign that starts a line joins no count such as `20 hits`, and a tilde there is no surer than a dash.

**Test.** `a_part_of_a_url_is_no_mask_and_a_lone_bullet_is_no_joint` in `query/tests/query/published.rs`.

**Left.** `- 198.51.100.200` below a bare address is reported as a range that was perhaps meant, since it may be one.
