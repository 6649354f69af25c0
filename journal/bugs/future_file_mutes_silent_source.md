# A file dated in the future made its source look alive

**Showed.** `SpoorSourceSilent` could not fire until that date.

**Cause.** The newest file's own date was reported.

**Fix.** While nothing is pending, it is no later than the source's last commit. Capping it at the present would have moved it forward for ever.

**Test.** `a_file_dated_in_the_future_does_not_make_its_source_look_alive` in `cli/tests/operation/nodes.rs`.
