# Amazon S3 would have refused every write to a locked bucket

Found while the deployment page was given a bucket with a retention lock. Its commands worked on MinIO, from `init` to a restore. But Amazon S3 takes a write to such a bucket only with a
checksum header, which `object_store` sends only if it is asked to. MinIO [leaves that rule out on purpose](https://github.com/minio/minio/issues/16480).

Each write now has a CRC-64, which costs far less than a second SHA-256. `AWS_CHECKSUM_ALGORITHM` can name another. This has not been tried on Amazon S3.

Test: `a_write_has_the_checksum_that_a_retention_lock_needs`.
