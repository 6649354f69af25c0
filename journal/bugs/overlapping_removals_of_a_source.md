# A removal that overlapped another gave 400

**Found by** the promise checker (a model).

**How it showed.** As an outage ended, `DELETE` of a source gave 400, "there is no source named", though the source was removed. That it had overlapped an earlier try is inferred: eight removals at once gave one 200 and seven 400s. The first guess was a commit whose reply was lost.

**Cause.** The name was looked up again after the checks. By reading, a delayed request could so remove a later source of that name.

**Fix.** The source that was checked is removed by its ID. If it has gone, the answer is 404.

**Test.** `of_removals_of_one_source_that_overlap_one_works_and_the_others_find_none`.

**Cost.** None.
