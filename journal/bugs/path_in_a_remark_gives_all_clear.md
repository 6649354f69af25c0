# A file that a remark names by its path gives the all-clear

Found by a tester of the fixes for lists that are nearly JSON, a model. **It stands.**

**How it showed.** Under a comment, `{"ip": "...", "description": "drops C:\\x\\zq.exe"}` does not seek `zq.exe`, and reports nothing. Such a line was read as free text before those fixes, which found it. A list that is JSON as a whole never did.

**Cause.** File names in a line that is read by its keys are left out if a slash comes before them.

**Tried and undone.** cd2d44c left out only the end of a URL. A second tester showed that feeds which list whole paths then exit with 3, that a name which touches a URL got the all-clear instead, and that the check was quadratic.
The earlier fixes stay, since without them one banner line made all entries with an escape miss.

**Test.** `known_issue_path_in_a_remark_is_not_sought` in `query/tests/query/list_shapes.rs`.
