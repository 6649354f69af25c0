# A table took one reading of a shared name or of `1,500`, in silence

**Found by** the review of known issues (a model), as K61.

**How it showed.** `count by host` gave `relay` for `{"host":"relay","message":"host=db"}`, and `sum` read `1,500` one way, while filters take both.

**Cause.** These are true look-alikes. A shipper on `relay` with a line of `db`, and `relay` logging an intruder's `host=db`, write the same bytes. So do a German 1.5 and an English 1500.

**Fix.** Workers count the matching lines that leave a grouped or measured field open, and the summary warns with that number and the spelling that settles it.
Counting a line in both groups would let an intruder fill any host's row, and double every total. A sample of the lines, as hints take, could miss the one that matters.
The counts travel where a sweep's do, so nodes of format 4 relay them, though they count none themselves.

**Test.** `a_table_tells_of_a_name_that_a_shipper_and_its_line_share` and `a_sum_tells_of_numbers_that_their_column_does_not_settle`.

**Cost.** One more lookup for each field and matching line, not measured.
