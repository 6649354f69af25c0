# Groups kept the room of matches that had gone

**Showed.** A node grew by 50 bytes a match until it was restarted.

**Cause.** A group's vector kept its capacity, and only its length was weighed.

**Fix.** The room is given back when matches go, and capacity is what is weighed.

**Test.** `matches_that_go_give_back_their_room`, in `crates/rules/src/correlator/group.rs`.

**Also.** A test through the budget passed without the fix, since the room had never been weighed.
