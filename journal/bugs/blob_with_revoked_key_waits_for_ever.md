# An Azure blob whose encryption key is disabled stays pending for ever, and is no gap

**Found by** a tester (a model).

**How it showed.** Azure answers 403 KeyVaultEncryptionKeyNotFound for one blob, as it does once the key of that blob's encryption scope is disabled (Microsoft's "Encryption scopes for Blob storage" and "Common REST API error codes"). The blob stays pending for ever: answers that lack it are complete, `status --wait` never returns, the lag grows and it cannot be dismissed, which breaks P25 and P28 and "a denied file is a failed file". In the control the code is AuthorizationPermissionMismatch.

**Cause**, as far as it was traced by reading the code of 0.5.0: store/src/s3/refusal.rs:157: any other 403 is Misconfigured, so an outage; :147 and s3/service.rs:442 do the same for a HEAD's 409.

**It stands.** No fix has been tried.

**Test.** `known_issue_blob_with_revoked_key_waits_for_ever`, which is expected to fail.
