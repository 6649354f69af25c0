# A sweep took two addresses, or a mask, for text

**How it showed.** `198.51.100.1,203.0.113.9` in a cell and `203.0.113.0/255.255.255.0` each reported 0.

**Cause.** A cell with no space was never split, and a mask read as the path of a URL.

**Fix.** Cells are split as lines are. Masks, inverted masks and hosts between slashes are understood.

**Test.** `an_address_is_searched_for_wherever_it_stands` in `crates/query/tests/query/planted.rs`.
