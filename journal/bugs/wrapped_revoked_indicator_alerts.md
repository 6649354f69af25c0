# A wrapped indicator alerted though it was revoked

**Found by** a tester (a model).

**Showed.** Revoked and expired indicators of STIX, and attributes with `to_ids` off, alerted if an API had wrapped them, a column was chosen, or they came as CSV. 0.5.0 left them out.

**Cause.** Only the readers of STIX and MISP heeded an object's standing.

**Fix.** Each row with `to_ids` or a STIX `pattern` is judged by the same function. A table or JSON that starts with either key is therefore read twice, to find the latest versions.

**Test.** `what_is_withdrawn_is_left_out_however_it_is_wrapped` in `lists/tests/stored_lists/formats.rs`.
