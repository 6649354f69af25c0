# A file that a remark names by its path gave the all-clear

Found by a tester of the fixes for lists that are nearly JSON, a model. Those fixes had caused it.

**How it showed.** Under a comment, `{"ip": "...", "description": "drops C:\\x\\zq.exe"}` no longer sought `zq.exe`, and reported nothing.

**Cause.** File names in a line that is read by its keys were left out if a slash came before them.

**Fix.** Only the end of a URL is left out.

**Test.** `a_path_in_a_remark_is_sought_by_its_name_and_a_url_is_not` in `query/tests/query/list_shapes.rs`.
