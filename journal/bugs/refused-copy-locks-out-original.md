# With one replica, a copy that is not believed shuts out its original (open)

**How it shows.** An outdated copy is started with `--moved`, and rightly serves nothing. The original is then refused too, until `larch recover --restored`, which loses nothing there.
Beside the copy, that command [now refuses](recover-takes-outdated-copy.md).

**Found by.** An independent review of the fixes.

**Cause.** The copy begins an incarnation when it opens, and its peers record that before it is judged.

**Why it is open.** Three rules were weighed by reading, and none was built.

- A witness could refuse the copy's handshake. But any node that is no witness would record the incarnation, and publish it. The handshake also cannot tell a copy from a volume that was rolled back.
- The others could forget a disproved incarnation. But the fence, the directory's epochs and the addresses all rely on incarnations never going back.
- The copy could ask before it becomes a member. That would mend it, but needs a new exchange outside the peer protocol, and a new wait at the start.

**Test.** The scenario `known-issue-refused-copy-locks-out-original` is expected to fail.
