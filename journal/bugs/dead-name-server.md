# One silent name server locked clients out, and made a planned reboot stop the cluster

**Found by** an independent review of what Larch assumes of its surroundings.

**How it showed.** With the first of two name servers silent, no verb, Go client or new node reached a healthy cluster. A node that rebooted then could not leave its mark with a keeper, and two nodes of three served nothing.

**Cause.** A resolver waits 5 s for its first server. Each of those callers gave up sooner, and its retry began with the same server.

**Fix.** All of them look names up through package `names`. After 150 ms it begins a second lookup that skips the first server, and after 300 ms a third.
A dial tries the hosts of every answer, and fails only once the system's own has come. A bare lookup takes a later server's word after another second. That server may be a public one that lacks the shop's names.

| Not chosen | Why |
|---|---|
| Remember addresses | A verb is a new process, and has nothing to remember. A remembered address can also have passed to another machine. |
| Longer timeouts | Every connection would take 5 s, and a dead node would be noticed later. |
| Ask all servers at once | It would treble the queries of a healthy cluster, and ignore the order that its operator gave. |

**Cost.** While a server is silent, each connection takes 150 ms longer, and a verb begins a second later.

**The first fix looked each name up twice**, since it left the choice among the hosts to Go's dialer. An independent review of it gave every lookup 1 s, and two restarts then stopped the cluster: both lookups had to fit in 1.3 s.
`Dial` now tries the hosts that it has found, 300 ms apart. That review also had a first server that took 250 ms, beside a second with another address. The first success had won, so every verb failed.

**Not covered.** A dial still takes a later server's address if that accepts the connection before the first server has answered. To wait for the first would leave a node almost no time to connect while it is silent.
The S3 client, and the Python and TypeScript packages, use their system's resolver as it is.

**Tests.** `TestASilentNameServerDelaysALookupOnlyBriefly`, `TestADialTakesTheFirstHostThatAccepts` and `TestAResolverSkipsTheSameServersInEveryQuery`.
