# Pages after an empty page were single records

**Showed.** After an empty page or an error, each page's events were merged.

**Cause.** One ordinary record ended the search for pages.

**Fix.** Once a page has been seen every object may be one, an empty list is a page, and a first reply that is an error
decides nothing.

**Test.** `pages_stay_pages_after_other_replies` in `records/tests/reading/own_records.rs`.
