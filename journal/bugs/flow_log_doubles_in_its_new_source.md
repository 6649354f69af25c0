# An Azure flow log's first minute is shown twice if its folder is given a source of its own just then

**Found by** a tester (a model).

**How it showed.** A folder of Azure flow logs is given a source of its own, as the manual says to, while a PT1H.json has only its first minute's records. It gains the next minute's meanwhile. The first ones are then shown twice in a complete answer, and alert again (N33, P2, P36). In the control it grows only after the new source has read it.

**Cause.** Two versions of a flow log are one log if they have one key. The earlier one's key was taken as its old source wrote it.

**Fix.** It is compared as the new source would write it.

**Test.** `a_flow_log_that_grows_while_its_folder_gets_a_source_is_shown_once`.
