# `User` of event 4688 was the creator's, with no domain

Found by a tester of the clients and connectors, a model, on 1f39d0f.

**How it showed.** 17 public rules that test `User` for `AUTHORI` never fired on Security's process events, and `LogonId: 0x3e7` fired for a process that a service made for a user.

**Cause.** `User` was mapped to `SubjectUserName` alone. Sysmon's is `DOMAIN\name` of the new process.

**Fix.** `routing/account.rs` takes the target if one is named, tests the name with and without its domain, and knows the three built-in accounts by their SIDs.
`group-by: [User]` and `fieldref` still read the creator's name (`known_issue_reference_to_the_user_of_4688_is_the_creator`).

**Test.** `the_user_of_an_audited_process_is_its_own_with_its_domain`.
