# A damaged index, and a bad read

## The problem

In 0.2.0 the first failed checksum marked the whole segment, up to 3 TB of logs. From then on no query opened it, and every answer
over its time was partial until all its files had been indexed again. If one of those files was gone, that was for ever. The bytes in
the store might never have been wrong, and the node's cache kept the bad copy.

## Options

| Confirming | |
|---|---|
| Read again inside the fetcher | Its callers add to their results as they decode, so each would have to be safe to repeat |
| **Hand the piece back, as for a store error, and drop the range from the cache** | The path exists already. The second try is often on another node |
| **Read the whole segment before rebuilding it** | It reads 3.5% of what a rebuild reads, and also notices an object that was restored |

| Confining | |
|---|---|
| Record the damaged ranges in the catalog, and skip those | A stored format, and a second place that decides what is readable |
| Treat a damaged page of terms as offering every block | Complete answers, but one hunt would scan 3 TB |
| **Keep searching a marked segment** | Every read is checked anyway, so only a query that needs the bad bytes fails. It removed code |

The mark now only tells upkeep to look. A router that was built before the damage still rules the segment out for most hunts.

## Left

A rebuild indexes all of the segment's files again, even if one row of the block table is at fault: about 4.5 core-hours for the largest
(calculated). A gap from a damaged page of terms spans the segment's time, since that page was all that could have narrowed it.

## A whole index that is missing

After an import into an empty bucket, `status` showed no problem until a search met a segment. Segments were then rebuilt one at a time, each with two passes over its
sources' ledger: 3.1 s and 56 MB a segment at 200,000 files, and by extrapolation months at a year's size. The import now marks what it finds missing, and all damaged segments share
two passes. The new pace was not measured.

Copies in a segment that was merged away after an export stay a gap. A segment's layout is only in the catalog, so its successor cannot be read without one. Pinning an export's segments
would keep erased and expired lines for as long as the pin, and putting them into the export would make it as large as the copies.
