# A node's failure passed for a file with no text

**Found by** a developer (a model), in the code.

**Showed.** By reading the code. A Parquet file of over 1 GiB needs the temporary folder. Indexing tried again when that failed, but the comparison before it took the error for an empty text.

**Cause.** Every reader beside indexing dropped decoding errors, on the ground that indexing would report them. That holds for damage, which comes again, and not for the node's own failures.

**Fix.** `pipeline/text/decoding.rs` tells the two apart, at opening and in the middle of a text. The comparison is then tried again. Its test injects the spool's kind of error, and uses no file of that size.

**Test.** `a_failure_of_the_node_is_an_error_and_damage_is_the_end_of_a_text` in `identity/lines.rs`.
