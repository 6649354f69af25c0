# A restart forgot where files had begun to land

**Found by** the tester of the catalog and rebuilds (a model).

**Showed.** Files there waited for the sweep, while the lag said a few seconds.

**Cause.** A range that turned active was saved up to five minutes later.

**Fix.** That counts as news, which is saved within 10 s.

**Test.** `a_move_forgets_no_place_where_files_have_just_begun_to_land_and_a_wait_during_it_lists_all` in `simulation/tests/landing`.
