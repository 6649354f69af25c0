# A sweep of URLs that were seen filled the memory

**Found by** the tester of hunts (a model).

**How it showed.** 30,000 URLs over 3 MB of Zeek's logs took over 4 GB.

**Cause.** Two regular expressions were compiled and kept for each host that was seen apart from its path.

**Fix.** A record with no URL needs none, and 128 are kept.

**Test.** `few_of_the_hosts_that_were_seen_stay_compiled`.

**Cost.** With more such hosts, some are compiled again.
