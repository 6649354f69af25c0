# A node that is killed while cold storage is being undone can leave an object there

**Found by** a tester (a model).

**How it showed.** An admin names STANDARD while a move to GLACIER_IR is under way, and the node is killed before that move is recorded. No node looks at the segment again, so its object stays in GLACIER_IR for good while `spoor cold-storage` shows all in STANDARD and nothing due. Breaks cold-storage.md ("Naming a warmer class moves the index back at once") and upkeep.md ("If a node fails during a move, another finishes it"); without the kill it comes back.

**Cause**, as far as it was traced by reading the code of 0.5.0: upkeep/src/mover.rs:68,75: a move is recorded only when it ends, and only holdings with a record are checked, by their last object.

**Fix.** The holding's record is marked as moving before the first object is asked to move, and the mark goes when all show the class. A marked holding is always due, for whichever class is wanted then. While format 6 is in force there is no mark, since 0.5.0 would take it for a finished move.

**Test.** `a_move_that_is_cut_short_is_undone_if_another_class_is_wanted_by_then` in `upkeep/tests/merger.rs`.

**Cost.** One more commit for each segment or router that moves.
