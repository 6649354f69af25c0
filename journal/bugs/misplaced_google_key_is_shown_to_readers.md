# If `GOOGLE_APPLICATION_CREDENTIALS` holds a key in place of its path, the key appears in the source's status

**Found by** a tester (a model).

**How it showed.** A node is started with a service account's key in GOOGLE_APPLICATION_CREDENTIALS, which wants its path, in place of GOOGLE_SERVICE_ACCOUNT_KEY. The whole private key is then in the source's status, which any reader's token gets, and in the node's log (P74: no call shows a secret). In the control the path names no file.

**Cause**, as far as it was traced by reading the code of 0.5.0: store/src/s3/secret.rs:38: the library's error quotes the variable's value, and becomes the source's status and a log line.

**Fix.** A variable that should name a file is checked before the library sees it, and the error names only the variable. `AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE` had the same mistake.

**Test.** `a_key_in_place_of_its_path_is_not_quoted` in `store/src/google.rs`.
