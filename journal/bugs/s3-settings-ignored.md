# Three usual S3 settings did not work

**Found by** an independent review that compared the bucket store with its library.

**How it showed.** `AWS_CA_BUNDLE` was ignored, so a server with a private authority was refused. A `credential_process` that failed was reported as absent
keys. Nothing could ask for the bucket's name in the host, which some servers require.

**Cause.** minio-go does not read the bundle, and chooses that addressing only for three providers. Its chain of credentials drops each provider's error,
and goes on without a signature.

**Fix.** `objects/access.go` reads the bundle, and uses the one provider that has keys without a chain. A URL takes `addressing`. That is an option since
a server does not say which style it wants, and to try both would send signed requests to a host that the operator never named.

**Tests.** Those in `objects/access_test.go`.
