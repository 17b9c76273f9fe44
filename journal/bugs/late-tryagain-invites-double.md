# A write that waited out the id window could get `TRYAGAIN`

**Found by** an independent review of ids and time.

**How it showed.** A timely repeat lay in a paused node's socket for the window, and more bytes came just before the node woke. The repeat was not applied, but got `TRYAGAIN` and not `STALE`.
A caller who retried after the window counted twice. So it was for a repeat that waited behind a full socket, or was read together with bytes that came after the pause.

**Cause.** `STALE` was given only on proof of age, and the kernel dates only a socket's last byte.

**Fix.** The doubt now goes the other way (`gate/age.go`). Bytes that came unseen count as having come when the node last looked. So does all that follows a socket
which filled while its gate froze. A Redis command that ends the socket's bytes keeps the kernel's date, unless TLS hides that it does.

**Tests.** The three `TestAWriteThatWaitedOutAPause…`.

**Cost.** Two histories leave the same socket: a command comes as the pause begins and a `PING` as it ends, or both come as it ends. Both now get `STALE`, though the second was young.
Its caller must read the count, where a retry would have done. That takes a pause of a whole window, and nothing confirmed is lost by it.

**Wrong guess.** That the two histories left no safe answer. They leave no exact one, but `STALE` claims nothing about what was applied.
