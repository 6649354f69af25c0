# A backup through a node with a fast clock is dated in the future

**Found by** a tester (a model).

**How it showed.** A node that was two days fast made the backup. `restore` then said that only changes after a time two days hence were lost, and the alarm on overdue backups came two days late.

**Cause.** The backup was dated by the node's own clock. Likewise, a restore and an import ended the gap of their first listing by the command's.

**Fix.** All three get a clock that is held within that of the index's store. So does the lease of a restore's hold.

**Test.** The tests of `cli/tests/operation/clocks.rs` that use `deadlines_with_store_ahead`.
