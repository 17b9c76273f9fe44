# A write that waited out the id window can get `TRYAGAIN`

**How it shows.** A timely repeat lies in a paused node's socket for the window, and more bytes come just before the node wakes. The repeat is not applied, but gets `TRYAGAIN` and not `STALE`. A caller who retries after the window counts twice.

**Found by.** An independent review of ids and time.

**Two histories.** In one, a command comes as the pause begins, and a `PING` as it ends. In the other, both come as it ends. The kernel joins them, and dates only the last byte, so the node finds the same socket.
The first needs `STALE`. The second must not get that, since it would tell the caller of a new delivery never to send it again.

**Mended.** Bytes that come after the node has woken [no longer hide the age](bug-shortened-window-invites-double.md) of earlier ones.

**Test.** `TestAWriteThatWaitedOutAPauseIsStaleWhateverCameAfterIt`, which is expected to fail.
