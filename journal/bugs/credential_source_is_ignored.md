# Credentials came from, or went to, other places than the settings said

**Found by** the tester of outside services (a model).

**Showed.** A profile's role was assumed with the node's first keys, whatever its `credential_source`. By the code, a web identity's token went to AWS in spite of `AWS_ENDPOINT_URL`, and so did the requests of a profile whose endpoint is under `s3` or `services`.

**Cause.** Those settings were passed over.

**Fix.** Each is followed, and no other source of keys is tried.

**Test.** `a_profile_takes_no_other_credential_source_than_it_names` in `store/tests/replies.rs`, and the tests at the end of `machine_role.rs` and `cloud.rs`, which only resolve the address.
