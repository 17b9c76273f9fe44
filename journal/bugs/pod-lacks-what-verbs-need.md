# The shipped pod had no temporary folder, and its image no authorities

**Found by** an independent review of outside contracts. In a root that was laid out from the manifest and the `Containerfile`, `larch import` failed with "no such file or directory".
By reading, so would a restore of over 128 MiB of history, and no public S3 server's certificate could be verified.

**Cause.** The image has only the binary, and the pod's root is read-only.

**Fix.** The pod mounts an `emptyDir` at `/tmp`, and the image has that folder. The binary has Mozilla's authorities, which Go uses only if the system has none.
The same review found that systemd may stop a local name server before the node, so the unit is now ordered after `nss-lookup.target`.

**Test.** `TestThePodHasAFolderForTemporaryFiles` reads the manifest, and the review's import passes in its root. The image has not been built, and systemd has not run the unit.
