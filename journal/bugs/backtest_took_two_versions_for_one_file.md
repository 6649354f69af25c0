# A backtest and a context took two versions of a key for one file

**Showed.** To a tester of fixes, a model. With `copy: always`, where an overwritten log met the next in one second, a backtest missed a sequence and a count that live detection found. The context of the old version's line was refused with 404 or 410.

**Cause.** A backtest knew a line's file by its key alone, so it ordered steps by record number and took equal numbers for one line. A context read only the key's current entry.

**Fix.** A backtest's rows carry the file's ID. A context with a `time` also tries the displaced versions that hold that time.

**Test.** `a_backtest_and_a_context_take_two_versions_for_two_files`, in `cli/tests/operation/versions.rs`.

**A bug of the fix.** A displaced version that had been read in place gave no lines, yet passed for having the line, so
its rotated copy was not looked for. `surrounding_lines_follow_a_rotated_log` showed it. Such a version is now passed over.
