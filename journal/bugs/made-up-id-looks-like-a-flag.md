# One made-up id in 64 could not be given back to the command line

**Found by** an independent review of the clients.

**Cause.** After `UNKNOWN`, a verb says to run it again with its id. That is base64, and could begin with a dash.

**Fix.** Its first bit is zero, so it begins with a letter. 127 random bits remain.

**Test.** `TestNoMadeUpIDLooksLikeAFlag`.
