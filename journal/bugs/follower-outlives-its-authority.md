# A following backup stopped for good when the authority was replaced

**Found by** an independent review of the operator's tools. After the manual's three steps and a restart of the nodes, `larch backup --follow` said "still trying" for ever, though its folder had the new files. So would `larch feed follow`.

**Cause.** A verb read its certificates once, and a failed handshake looks like an outage.

**Fix.** The admin client reads the folder for each new connection. The feed's follower takes a new data client after each failed read, which it already dialled to see whether its cluster had been replaced.
We rejected one `tls.Config` that verifies by a callback: it would have to turn off Go's own verification, and the callback is not told an IP address that was dialled.

**Test.** `TestFollowersOutlastTheirAuthority`.
