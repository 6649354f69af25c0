# Undated lines that were joined at CR excused each other

Found by a tester (a model).

**How it showed.** In a log with one LF and otherwise CRs, a line by `admin` excused one by `mallory`.

**Cause.** Such lines are one record, since a client's CR must split no line.

**Fix.** Each part between lone CRs is a [variant](injected_json_member_excuses_its_line.md) of the record, and so is each choice among the keys that it repeats.

**Test.** `text_beyond_a_lone_return_excuses_nothing`.
