# No backup could be made under Object Lock

**Found by** the tester of services (a model).

**How it showed.** The bucket refused every upload.

**Cause.** Uploads had no checksum header.

**Fix.** Each has `x-amz-checksum-sha256`, whose hash the signature needs anyway.

**Test.** `an_upload_has_the_checksum_that_object_lock_demands` in `crates/store/src/s3/sign.rs`.
