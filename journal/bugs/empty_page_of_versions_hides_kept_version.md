# An empty page ended a listing of versions

**Found by** a tester (a model).

**How it showed.** A page was empty and truncated, and the versions after it were never read.

**Cause.** The next page's marker was taken from the page's own keys.

**Fix.** An empty page's own marker is followed. If it has none, the listing fails.

**Test.** `a_listing_of_versions_goes_on_past_an_empty_page`.
