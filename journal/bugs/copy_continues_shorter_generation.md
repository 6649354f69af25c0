# A copy was taken for the growth of the generation whose name it took

**Showed.** Seed 700865 of the rotation model. `app.log.1` had one line, and `app.log` began with an equal one. After the next
`copytruncate`, the log's lines alerted again, and its old entry stayed as a gap.

**Cause.** The entry under a file's own key was preferred whenever its text began the file.

**Fix.** A longer text of the same log that has left its file is the better match.

**Test.** `a_copy_continues_its_log_and_not_the_shorter_generation_whose_name_it_takes` in `indexer/tests/indexing/streams.rs`.
