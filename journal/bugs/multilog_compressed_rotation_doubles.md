# Multilog's compressed rotation doubled every line

**Found by** the tester of clients (a model).

**How it showed.** `current` became a compressed `@….s`, and 52 lines were shown and alerted as 102.

**Cause.** Under an unrelated name only a dated text was taken over, and TAI64N is not read as a time.

**Fix.** A compressed local file takes a gone plain text of its folder if it is exactly that, dated or not, and waits while the plain one is still there. The first try also made namesakes wait, which the model test refused.

**Test.** `an_undated_log_that_is_compressed_under_any_name_alerts_once_in_each_generation` in `indexer/tests/histories/relatives.rs`.
