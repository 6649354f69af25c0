# STS's hosts differed from the SDK's

**Showed.** Found by reading: FIPS in GovCloud and dual stack gave other hosts than the AWS SDK's rules.

**Cause.** STS was given S3's scheme of names.

**Fix.** GovCloud's FIPS host is the plain one, and dual stack is under `api.aws`, or `api.amazonwebservices.com.cn`, as in
botocore's rule set.

**Test.** `sts_has_the_hosts_that_the_sdk_gives_it` in `store/src/s3/endpoint.rs`. Not tried against AWS.
