# A record was taken for a page

**Showed.** A lone object's elements lost its other fields, so a rule over both missed.

**Cause.** Those members became asides.

**Fix.** Each element has them as fields too. Never splitting would have given a whole export one time.

**Test.** `the_elements_of_a_batch_keep_its_other_fields` in `records/tests/reading/own_records.rs`.
