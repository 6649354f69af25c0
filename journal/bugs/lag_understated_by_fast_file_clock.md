# A file dated ahead understated the lag

**Showed.** A file that landed while no node ran was younger by as much as its writer's clock was fast.

**Cause.** Only its modified time counted.

**Fix.** The earlier of that and its change time does.

**Test.** `a_file_is_as_old_as_its_landing_though_its_writer_dated_it_later` in `indexer/tests/indexing/finding.rs`.
