# Indexing again with an encoding alerted and counted twice

**Found by** the tester of the operator's tools (a model).

**Showed.** A threshold of 7 paged at the fourth login.

**Cause.** A recorded match was known only by its decoded text.

**Fix.** Under another reading, a line that was judged before is also known by its ASCII characters.

**Test.** `an_encoding_reaches_a_gone_file_once_and_repeats_no_alert` in `indexer/tests/indexing/rereading.rs`.
