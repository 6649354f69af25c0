# Whether `aws-config` should fetch the credentials

**Problem.** `store/src/s3` has about 1,000 lines for credentials, and they have never met AWS. AWS's own crate has.
[accounts](accounts.md) turned it down without building it.

**Verdict.** Keep ours for now. The crate would replace about 300 of those lines, and cost 24 crates, four minutes of CPU
in a release build and 7 MB. Take it when a user needs SSO, or when a first run against AWS finds a fault in ours.

## Cost

A small program with tokio and reqwest was built from our `Cargo.lock`, with our release profile and Rust 1.95, without
`aws-config` 1.15.1 and with it, in its default features. It uses the default chain and `AssumeRoleProvider`. Each figure
is of one build on a busy machine. Spoor itself was not built with the crate.

| | |
|---|--:|
| Crates added to our 456 | 24 |
| CPU to clean those and build again, which compiles 32 crates and links | 239 s |
| CPU to add it to a finished build, whose shared crates then change features | 365 s |
| Stripped program, without and with | 6.5 MB, 13.5 MB |
| Unstripped | 8.0 MB, 17.6 MB |

Spoor is 97 MB when stripped, without LTO, so it would grow by about 7%. Leaving out the feature `sso` was not measured.

## Behaviour

Fourteen cases ran with dummy keys against a stand-in for STS and a container's agent, on loopback, with instance metadata
turned off. The rows marked "read" come from the crate's source.

| Case | Ours | The crate's |
|---|---|---|
| Keys in the environment or a profile; `source_profile`; `credential_process` | Yes | Yes |
| A role with an external ID; a web identity; a container's agent with its token | Yes | Yes |
| A web identity comes before the agent | Yes | Yes |
| STS refuses our clock | Signs again by its clock | The same |
| `credential_source` names something that is absent | Refused | Refused |
| An instance's or a task's role | Through `object_store` | Yes (read) |
| SSO | No | Yes (read) |
| A web identity without its role | Refused | **The default chain takes the agent's keys** |
| `AWS_PROFILE` names a missing profile, or one without keys | Refused | **The default chain takes the agent's keys** |
| No credentials are set | Refused, unless `SPOOR_INSTANCE_CREDENTIALS` is on | The default chain asks the metadata address (read) |
| A `credential_process` fails | Its output is withheld | Its stderr is in the error, which a source's status would show |
| A `credential_process` hangs | It is killed after 30 s | The provider has no limit, and leaves it running (read) |
| Settings other than the process's environment, as our tests give to `Cloud::new` | Yes | Only with the feature `test-util` (read) |

Another of the machine's identities may be able to read far more. So we could not use the default chain, and would still
choose the provider ourselves.

## What would go

These are lines without tests. The last column is an estimate.

| File | Lines | Would go | What stays |
|---|--:|--:|---|
| `sts.rs` | 157 | 130 | The keys' type |
| `profile.rs` | 70 | 70 | |
| `machine_role.rs` | 79 | 50 | The choice of one provider |
| `cloud.rs` | 539 | 60 | Each source's endpoint, region and role, and which servers may get credentials |
| `renewed.rs` | 108 | 0 | It serves Azure, Google and workers too |
| `broker.rs` | 56 | 0 | Workers ask their node |

New code would have to set up the providers and turn their errors into refusals that pass or last.

**Wrong guesses.** We expected 600 lines to go, but most of the 1,000 are policy that no library has. We also held a second
HTTP stack against it. It uses the same hyper, rustls and aws-lc as we do, and adds only its own client above them.
