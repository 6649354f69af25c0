# A wait during a move took a whole sweep

**Found by** the tester of the catalog and rebuilds (a model).

**Showed.** `status --wait` just after a restart could take hours in a large source.

**Cause.** It came before the saved ranges were loaded, so nothing listed them again.

**Fix.** They are listed at once if someone waits.

**Test.** `a_move_forgets_no_place_where_files_have_just_begun_to_land_and_a_wait_during_it_lists_all` in `simulation/tests/landing`.
