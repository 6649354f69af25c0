# A deleted object that gave 403 was never gone

**Found by** a tester of faults (a model).

**How it showed.** It was not listed as gone, and could not be dismissed.

**Cause.** Only a 404 was proof that a key is absent.

**Fix.** The tester's script no longer shows it. Which change ended it was not traced.

**Test.** No test of this very case was found.
