# Cold storage in Azure fails behind a proxy

**Found by** a tester (a model).

**How it showed.** Behind a proxy, Spoor sends Set Blob Tier with no Content-Length. Azure answers 411 to every PUT that lacks one, which Azurite does not (issue 39255 of Azure/azure-rest-api-specs), so a relay does it here. Cold storage then cannot be turned on for an index in Azure (N17, N32). In the control there is no proxy.

**Cause**, as far as it was traced by reading the code of 0.5.0: store/src/azure/tiers.rs:27 sets no Content-Length, and only the direct way adds one (s3/head.rs:52-58).

**It stands.** No fix has been tried.

**Test.** `known_issue_cold_storage_in_azure_fails_behind_proxy`, which is expected to fail.
