# An audit row got a date that its SQL mentions

**Found by** the tester of readers and connectors (a model).

**Showed.** Under a retention, the statement was never searchable.

**Cause.** A first cell counted as a time only with a fraction, and any date in the first 100 bytes was sure.

**Fix.** A whole number in the first cell counts if it gives a recent time. A time in a quoted sentence or an SQL literal is passed over. A date in bare prose, in a line with no other, is still taken.

**Test.** In `records/tests/reading/fourth_edition.rs`: `a_time_inside_an_id_or_a_statement_is_not_the_lines`.
