# A name is missed if it spans a mail subject's fold that rsyslog wrote as `#012`

**Found by** a tester (a model).

**How it showed.** A long mail subject is folded into several encoded words, cut anywhere, and "words in a row are joined" (internals/decoding.md). rsyslog writes the fold as #012#011 or #015#012, which Spoor decodes too. But the words are decoded first, each alone, so a name or phrase across the fold is missed in a complete answer. Control: the fold as Postfix (`?`) and Exim (a written \n) log it.

**Cause**, as far as it was traced by reading the code of the time: records/src/encodings/mime.rs:63 (decode) skips only real white space and ? between words, and runs in the same layer as the Rsyslog decoder (layers.rs:265,271).

**It stands.** No fix has been tried.

**Test.** `known_issue_folded_subject_in_syslog_is_not_joined`, which is expected to fail.
