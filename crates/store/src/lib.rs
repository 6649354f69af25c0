//! Object storage: S3 or a directory, with hedged reads.
