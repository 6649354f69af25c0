# A notification of 60 MB took 4.5 GB

**How it showed.** `POST /notifications` with twelve million `[0]` took a node of two cores to 4,575 MB before it was refused. This is the half of `json_body_memory` that sweeps did not cover.

**Cause.** The body was parsed whole into a tree, in which the shortest item takes hundreds of bytes.

**Fix.** Items are counted first, in each envelope too, and over a million are refused. That is about 30,000 events.

**Test.** `a_message_of_millions_of_items_is_not_parsed` in `crates/indexer/src/notification.rs`.
