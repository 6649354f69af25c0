# Strict clients refused the cluster's authority

**Showed.** Python 3.13 refused every node.

**Cause.** The certificate had a path length and no key usage.

**Fix.** It states `keyCertSign`. A stored certificate without it is issued again for the same key, so those who trust the old one still can.

**Test.** `the_authority_says_that_its_key_signs_certificates` in `net/tests/mutual_tls.rs`; `an_earlier_certificate_is_issued_again_for_the_same_key` in `node/src/identity.rs`.
