# An audit row got the time in its ID

**Found by** the tester of readers and connectors (a model).

**Showed.** All of Percona's rows had the time of the server's start.

**Cause.** A time could start after any punctuation.

**Fix.** One that is joined to the word or number before it is passed over.

**Test.** In `records/tests/reading/fourth_edition.rs`: `a_time_inside_an_id_or_a_statement_is_not_the_lines`.
