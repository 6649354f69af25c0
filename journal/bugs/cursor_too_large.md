# A cursor outgrew its register

**Showed.** With about 40,000 rules waiting or withheld, delivery started over every second and showed no error.

**Cause.** The cursor has an entry for each such rule, and a register holds 1 MiB.

**Fix.** Past 2,000 lanes they are spread by rule over 64 further registers, of which only the changed ones are written, in
the commit that sets the cursor. A blob would have made every status and listing read an object, and its loss would have lost
the cursor.

**Test.** `delivery_goes_on_while_more_rules_wait_than_one_register_could_name` in `alerts/tests/alerts/rejections.rs`.
