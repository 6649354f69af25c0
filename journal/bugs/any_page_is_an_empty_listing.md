# Any page passed for an empty listing

**Showed.** A maintenance page sent with 200 made every file count as gone, with no error and no lag.

**Cause.** The library reads any XML as a listing with no keys.

**Fix.** A listing's root must be `ListBucketResult`, and the reply for an object must have an ETag. Anything else is an
outage.

**Test.** `a_page_that_is_not_the_stores_is_no_listing_and_no_object` in `store/tests/replies.rs`.
