# With TLS, a name whose first address refused crashed Node.js

**Found by** an independent review of the clients, on Node.js 20, 22 and 24. 377cd68f has it too, and the shuffling of addresses made it likelier.

**How it showed.** With one of a name's three nodes stopped, 7 programs of 10 died of `SIGSEGV`.

**Cause.** TLS was laid over a socket that was still connecting. When that turned to the next address it got a new handle, and TLS kept the closed one.

**Fix.** TLS begins once the socket has connected.

**Test.** "a name with an address that refuses does not crash a client with TLS", in `javascript.test.mjs`.
