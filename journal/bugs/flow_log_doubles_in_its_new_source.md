# An Azure flow log's first minute is shown twice if its folder is given a source of its own just then

**Found by** a tester (a model).

**How it showed.** A folder of Azure flow logs is given a source of its own, as the manual says to, while a PT1H.json has only its first minute's records. It gains the next minute's meanwhile. The first ones are then shown twice in a complete answer, and alert again (N33, P2, P36). In the control it grows only after the new source has read it.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/pipeline/identity/subject.rs:88 compares the entry's key in its old source with the key in the new one.

**It stands.** No fix has been tried.

**Test.** `known_issue_flow_log_doubles_in_its_new_source`, which is expected to fail.
