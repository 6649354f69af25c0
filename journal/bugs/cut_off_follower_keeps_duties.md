# A follower without the store came back on the member list

**Showed.** Once it had also missed some commits, it was listed for good, and its sources were not indexed.

**Cause.** It judged whether others reach the store by its own replica, which could no longer advance.

**Fix.** The leader's replies say how far the head has come. A node that has found itself unable stays so until a request works.

**Test.** `a_follower_without_the_store_stays_off_the_list_though_it_has_fallen_behind` in `catalog/tests/catalog/half_broken.rs`.
