# Another user could make a node overwrite any of its files

**How it showed.** A user made `/dev/shm/larch-UID` first, and later replaced the mark with a link to the node's private key, which the next start destroyed.

**Cause.** Nothing checked who owned the folder, and the mark was opened through links.

**Fix.** The default folder must be a real one that only the node's user can change. In any folder, a mark must be a regular file of that user's, with one name, that nobody else can write.

**Test.** `TestAMarkIsNeverSomeOtherFile`. Showing it with two users needs root.

**Cost.** Whoever makes the default folder first keeps the node from starting, until it is removed or `--marks` names one in `/run`, as the systemd unit does.

**Tried and failed.** Nothing.

**Found by.** An independent review.
