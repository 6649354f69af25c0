# Thousands of hard links to one file hung its source's discovery

**Found by** the script `large_folder_goes_by_node_clock`, which makes its large folder of 120,000 links, and hung in `status --wait`.

**How it showed.** Indexing stopped at 68,224 files, with one thread busy for minutes. 0.5.0 passed the script in 70 s on the same loaded machine.

**Cause.** A wait follows a local file to its next name, and each link counts as the next name of the one before. Every second, and at each report, that chain was walked from each of its names. The work grew with the square of the links, in the discoverer's own loop.

**Fix.** Old names are dropped by one walk back from the waiting files, and a wait visits each name once.

**Test.** `a_wait_for_many_links_to_one_file_takes_a_step_for_each`.
