# One of two changes of a source was lost

**Showed.** Two `source set` calls at one moment both succeeded, and one had no effect.

**Cause.** Each wrote all the settings, whatever they were by then.

**Fix.** The command names the settings that it replaces. On a refusal the node applies its patch to the new ones. A step of
retention names them too.

**Test.** `two_changes_at_one_moment_both_take_effect` in `indexer/tests/indexing/sources.rs`.
