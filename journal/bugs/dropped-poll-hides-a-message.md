# A change to a source hid its queue's next message for two minutes

Suspected by a tester, a model, and reproduced on moto: after `source set`, or adding a source inside the queue's source.

**Cause.** Both start the source's discoverer afresh, which dropped its long poll. The queue still gave that poll the next messages, and hid them for their visibility timeout.
Nothing was lost, but their files waited for that or for a listing.

**Fix.** A poll that is under way runs to its end, and its messages are handled as long as some source still names the queue.

**Limit.** The last poll of a node that stops can still hide messages (`known_issue_stopped_nodes_poll_hides_a_message`). Whether AWS gives messages to a closed connection was not tried.

**Test.** `a_change_to_a_source_leaves_no_message_hidden`.
