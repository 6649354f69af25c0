# `openapi.json` does not describe a rule's `hints`

**Found by** a tester (a model).

**How it showed.** A listed rule has `hints` if it probably does not say what was meant, but `openapi.json` does not describe that field, although it describes every one (api.md, "Other calls"). Control: it describes all the fields of a rule without hints.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/openapi.json.

**It stands.** No fix has been tried.

**Test.** `known_issue_openapi_lacks_hints_of_a_rule`, which is expected to fail.
