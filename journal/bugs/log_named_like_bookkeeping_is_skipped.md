# A log that was named like a table's bookkeeping was skipped

**Found by** a tester of the fixes to reading (a model).

**How it showed.** A hunt for a line of `metadata/v1.metadata.json` was empty and complete.

**Cause.** Only the name was asked.

**Fix.** The name says which writer's file it may be. It is left out only if it starts with that writer's signature, or each object in its first 64 KiB has that writer's keys.
All else is read, or fails with a cause. The keys are from memory of the specifications, and no real writer was run. Any Avro under such a name counts as bookkeeping.

**Test.** `bookkeeping_is_known_by_its_name_and_what_it_holds` in `records/tests/reading/fourth_edition.rs`.

**Cost.** Bookkeeping of an unforeseen shape, as some of Hudi's, is counted as lines.
