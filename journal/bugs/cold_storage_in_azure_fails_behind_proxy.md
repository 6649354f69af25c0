# Cold storage in Azure fails behind a proxy

**Found by** a tester (a model).

**How it showed.** Behind a proxy, Spoor sends Set Blob Tier with no Content-Length. Azure answers 411 to every PUT that lacks one, which Azurite does not (issue 39255 of Azure/azure-rest-api-specs), so a relay does it here. Cold storage then cannot be turned on for an index in Azure (N17, N32). In the control there is no proxy.

**Cause**, as far as it was traced by reading the code of 0.5.0: store/src/azure/tiers.rs:27 sets no Content-Length, and only the direct way adds one (s3/head.rs:52-58).

**Fix.** Every PUT and POST gets its `Content-Length` before the direct and the proxied way part. S3's copy in place lacked it too.

**Test.** `behind_a_proxy_a_move_names_the_length_of_its_empty_body` in `cli/tests/end_to_end/cold_storage.rs`.
