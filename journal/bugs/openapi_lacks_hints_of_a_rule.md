# `openapi.json` does not describe a rule's `hints`

**Found by** a tester (a model).

**How it showed.** A listed rule has `hints` if it probably does not say what was meant, but `openapi.json` does not describe that field, although it describes every one (api.md, "Other calls"). Control: it describes all the fields of a rule without hints.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/openapi.json.

**Fix.** The field is described. A test now makes every call on a real node, but for the five that need a provider or a running query, and refuses any field, type or value of a reply that the description lacks. It sees only the fields that its own sources, rules and lists bring out.

**Test.** `every_call_answers_as_it_is_described` in `cli/tests/operation/replies.rs`.
