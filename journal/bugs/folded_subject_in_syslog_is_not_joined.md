# A name is missed if it spans a mail subject's fold that rsyslog wrote as `#012`

**Found by** a tester (a model).

**How it showed.** A long mail subject is folded into several encoded words, cut anywhere, and "words in a row are joined" (internals/decoding.md). rsyslog writes the fold as #012#011 or #015#012, which Spoor decodes too. But the words are decoded first, each alone, so a name or phrase across the fold is missed in a complete answer. Control: the fold as Postfix (`?`) and Exim (a written \n) log it.

**Cause**, as far as it was traced by reading the code of the time: records/src/encodings/mime.rs:63 (decode) skips only real white space and ? between words, and runs in the same layer as the Rsyslog decoder (layers.rs:265,271).

**Fix.** From the seventh edition on, `#011`, `#012` and `#015` between encoded words are a fold. An upgrade reads again the files that have `subject`, `012`, `B` or `Q`, and a usual charset in one block. A fold in another header, or in a rare charset, is joined only once its file is indexed again.

**Test.** `an_address_after_an_interface_and_a_name_across_a_fold_are_found` in `cli/tests/end_to_end/spellings.rs`, and the upgrade in `indexer/tests/indexing/surveys.rs`.
