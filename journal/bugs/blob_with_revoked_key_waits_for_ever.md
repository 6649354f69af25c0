# An Azure blob whose encryption key is disabled stays pending for ever, and is no gap

**Found by** a tester (a model).

**How it showed.** Azure answers 403 KeyVaultEncryptionKeyNotFound for one blob, as it does once the key of that blob's encryption scope is disabled (Microsoft's "Encryption scopes for Blob storage" and "Common REST API error codes"). The blob stays pending for ever: answers that lack it are complete, `status --wait` never returns, the lag grows and it cannot be dismissed, which breaks P25 and P28 and "a denied file is a failed file". In the control the code is AuthorizationPermissionMismatch.

**Cause.** Only a list of codes told a file's fault from an outage, and any other 403 counted as an outage.

**Fix.** A file that keeps failing while its neighbours can be read is failed, whatever the code. See [the design](../faults-of-one-file.md).

**Test.** `a_file_that_keeps_failing_is_failed_and_comes_back_with_or_without_neighbours` and `no_file_is_failed_while_its_neighbours_fail_too`.

**Cost.** A file that has been in trouble costs one more small read for each later try.
