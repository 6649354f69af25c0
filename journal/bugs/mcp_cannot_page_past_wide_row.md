# MCP cannot page past a row that is too wide for one answer

**Found by** a tester (a model).

**How it showed.** The newest match of a hunt through MCP has an object of some thousand keys in a chosen column. The answer is then empty, `cut` and without a cursor for every limit, so no older match can be reached, although a cut answer of lines has a cursor and long values are shortened (internals/api.md, "Answers"). Control: with one long text in its place, both matches are shown.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/mcp/sized.rs:146 never drops an object's members.

**Fix.** A first result that does not fit loses the members of its objects too, and says how many. If no halving is enough, a remark on its size stands for it. So every page has a result, and with it a cursor.

**Test.** `a_first_result_is_cut_until_it_fits` in `node/src/api/mcp/sized.rs`.
