# Empty pages stopped discovery

**Showed.** A listing that crossed 35 s of delete markers timed out and began again, for ever.

**Cause.** The 30 s were for a whole page of files.

**Fix.** They are for each page that the server gives, even an empty one.

**Test.** `a_listing_may_last_for_as_long_as_pages_come` in `store/src/listing.rs`.

**Note.** That test covers the timer alone. Each listing of such a range still crosses all its markers.
