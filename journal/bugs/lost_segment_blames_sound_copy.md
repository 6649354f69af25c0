# A lost segment made a gap of a sound copy

**Found by** a tester of faults (a model).

**How it showed.** A gone file whose copy lay in a sound segment counted as unreadable for good.

**Cause.** An entry names all segments of its commit, and a rebuild read no copies.

**Fix.** The tester's script no longer shows it. Which change ended it was not traced.

**Test.** No test of this very case was found.
