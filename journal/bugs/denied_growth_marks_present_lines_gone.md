# Lines were marked as gone while their file's next version was denied

**Found by** the tester of the promises under faults (a model).

**How it showed.** An object grew while reads got 403. All its saved lines were marked as gone, though each was still in it.

**Cause.** A version that fails displaces the saved one with no comparison.

**Fix.** A search leaves the mark off while the key's next version is one of which nothing could be fetched. Growth and replacement look alike until then, and the answer is partial.

**Test.** `lines_are_marked_as_gone_only_once_their_denied_successor_has_been_read` in `cli/tests/end_to_end/ledger.rs`.
