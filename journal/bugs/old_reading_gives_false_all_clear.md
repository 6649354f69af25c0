# A file in an old reading gave a false all-clear

**Found by** the compiler of the list of known bugs (a model).

**How it showed.** After an upgrade, `product="Threat Emulation"`, or a hunt in the hour of a line whose zone had been passed over, was empty and complete, with a warning.

**Cause.** Files that are due or kept were searched as first read, and nothing told which of them differ.

**Fix.** [A second look](../second-look.md). And an old file with stray bytes is a gap for words of ASCII too, until it has been read again.

**Test.** `search/tests/cluster/misreadings.rs`.

**Cost.** Up to 1 GiB more is read for a search with fields or a time range, while such files exist.
