# A notification took 5 GB

**Showed.** A message of 300 KB did.

**Cause.** Its bucket's name was copied for each key.

**Fix.** Keys share the name, and one of over 255 bytes is refused.

**Test.** `a_name_that_no_bucket_can_have_is_not_kept_for_each_key` in `indexer/src/notification.rs`.
