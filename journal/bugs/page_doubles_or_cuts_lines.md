# Lines were shown twice, cut or not at all

**Showed.** A double click on Surrounding lines doubled them, and they were cut at 4,000 characters with no mark. An export of `| limit 10`
claimed to hold the first million. With `| fields`, Older lines added no rows. A line with 40,000 keys opened to nothing.

**Cause.** The earlier request was not cancelled. Any limit was taken for the export's. The table's cap was one page. Elements were passed
as arguments, of which a call takes only so many.

**Fix.** The earlier request is cancelled, and a cut line has a button for the rest. The export tells the two limits apart. The cap grows
with each page. Long lists stay arrays, and fields and values come 1,000 at a time.

**Test.** `lines.test.js`, and "an export that the query itself limits claims no million" in `gaps.test.js`.
