# Text that an early release could not decode left no gap

**Found by** its developer, who listed it as a known issue.

**Showed.** During the upgrade, and for good if the file could not be read again, a hunt exited with 1.

**Cause.** Releases before 0.3.0 noted no such text.

**Fix.** A source that comes from 0.3.0 or earlier has a gap up to the upgrade until all its files have been read. A file from before 0.3.0 that stays as it was counts as undecoded until it is dismissed. Files of 0.4.0 get [only the warning](../fifth-edition.md).

**Test.** The last two in `cli/tests/operation/upgrade.rs`.
