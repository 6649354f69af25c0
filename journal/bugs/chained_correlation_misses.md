# A chain missed a success during a steady attack

**Showed.** "Many failures, then a success" raised nothing if the success fell between two alerts of the inner rule, or two files
were swapped.

**Cause.** The inner rule passed on one moment for each span.

**Fix.** A threshold that a temporal rule reads keeps its matches, and passes on each at which it holds.

**Test.** `a_sequence_sees_every_moment_at_which_its_inner_threshold_holds`, in `crates/alerts/tests/alerts/counting/cases.rs`.
