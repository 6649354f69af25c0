# Save lost edits

**Showed.** It overwrote a newer edit from another tab and revived a removed rule. Leaving the view cancelled it, while an earlier green
result stayed.

**Cause.** A save named only the IDs that it might replace, and shared the view's abort signal.

**Fix.** A save carries the `versions` that were read, which the rule book checks within its compare-and-swap. The page shows the newer text
and offers "Save anyway". A save clears the last result, outlives the view, and reports a failure wherever the user is.

**Test.** The first four tests of `saving.test.js`.
