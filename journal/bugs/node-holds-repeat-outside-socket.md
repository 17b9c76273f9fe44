# A node could hold a repeat past the id window without reading it

**How it showed.** By [reading](../once-checked.md): a library that was [turned away](turned-away-holds-repeat.md) for the window, or a repeat [behind a socket that was read slowly](backlog-crosses-slow-link.md), counted as new.

**Found by.** An independent review of ids and time.

**Cause.** Gates saw only connections that were accepted and left unread.

**Fix.** A host that the Redis port has kept out for the window, for want of places or with `TRYAGAIN` to its handshake, gets frozen gates until it has been let alone for a tick, or 3 s. A gate also freezes once its socket has had a backlog for the window and five ticks.

**What failed.** The earlier lockout refused all hosts, and counted bad tokens, so one stranger could have kept everyone out.

**Cost.** Those connections' new writes are refused too. At the default that takes a day of either; with a window of seconds, a long pipeline can meet it. A repeat that is sent late in its window, and held for less than a whole one, still arrives as new.

**Test.** `TestAHostThatWasKeptOutForTheWindowHasWhatItKeptRefused`, `TestABacklogThatOutlastsTheWindowFreezesItsGateThoughItIsRead`.

**A bug of the fix.** An independent review found that a host whose bursts only touched the limit counted as kept out, though it was served throughout. A write on a new connection now ends
its host's spell. So a library that is kept out while another on its host gets in is not protected.
