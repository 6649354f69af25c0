# The lag forgot a waiting line when discovery moved

Found by the promise check's helper, a model.

**How it showed.** A line had waited 38 s, and the lag was 23.

**Cause.** When any version of a waiting file was committed, the file took the age of what had been added since this discoverer's first version. The commit could be of an older one, which its predecessor had offered.

**Fix.** An earlier version leaves the age as it is.

**Test.** `a_shorter_version_that_an_earlier_discoverer_offered_leaves_the_age_of_what_it_lacks` in `indexer/src/discovery/pending.rs`.
