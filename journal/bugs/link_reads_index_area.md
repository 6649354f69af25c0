# A link led into the index

**Showed.** Whoever could write logs could show the audit log to a limited token.

**Cause.** Only the index area's own place in a source was left out.

**Fix.** Nothing is listed whose real path lies in it.

**Test.** `no_link_leads_into_the_index` in `indexer/tests/indexing/finding.rs`.

**Note.** Links to other places are still followed, as container logs need.
