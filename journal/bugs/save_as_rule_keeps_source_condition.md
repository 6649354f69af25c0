# Save as rule made a draft that Save refused

**Found by** the tester of the page (a model), as row 19.

**How it showed.** The draft of `@source=web user=bob` kept `@source`, which no rule may test.

**Cause.** The page copied the query as it was typed.

**Fix.** `/outline` gives the query without it, and `/explain` the sources that it leaves, which the draft lists. For `@file` the button says why there is no such rule.

**Test.** "a search that names its source can be saved as a rule of that source", in a browser.

**Cost.** A name with a `*` becomes the sources that fit it today.
