# JSON lines that end after a colon took quadratic time to index

**Found by** a tester of access, a model.

**Showed.** 100,000 lines of `{"time":"...","user":` took 100 s of processor time, while later files waited.

**Cause.** Each such line can go on into the next. The framer looked to the end of its bytes, gave up one line, and began again.
By reading, past 32 MiB of them each line was also left out as a record that is too long.

**Fix.** When a bracket does not close, the framer notes all that are open at that point, since the same end awaits them.
It gives the records that it gave, so stored blocks read as before. A bracket that is still open after 32 MiB of such lines is given up, and its line is a record.

**Not chosen.** A bound on depth, as the first edition has. It would change the records of stored blocks.

**Test.** `lines_that_each_go_on_into_the_next_are_records_however_many`, which did not end within a minute before.

**Cost.** A broken line is scanned twice.
