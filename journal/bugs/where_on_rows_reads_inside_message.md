# Later stages read a row as a log line

**Found by** the tester of clients and answers (a model).

**Showed.** `count by message | where count > 100` kept a group whose text said `count=9000`. A column `@shipper.host` was empty (`shipper_column_is_empty_after_aggregate`).

**Cause.** A row was written as JSON under its columns' names, which the parser gave their meaning in logs.

**Fix.** Conditions and aggregates are bound to positions, and no name reaches the parser. A test without a column no longer finds the columns' names.

**Test.** `a_later_stage_reads_columns_and_not_what_their_text_says` in `query/tests/query/aggregates.rs`.
