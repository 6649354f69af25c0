# Followers of the alerts could take all of a node's descriptors

**Found by** a tester of the operator's tools, a model: 600 feeds exhausted a node that had 512.

**Cause.** A crowded node closes idle connections, but a feed is never idle, and nothing counted them.

**Fix.** Feeds may take a quarter of the limit. One more is refused with 429.

**Test.** `feeds_take_a_quarter_of_a_nodes_descriptors_and_more_are_refused` in `cli/tests/operation/feeds.rs`.
