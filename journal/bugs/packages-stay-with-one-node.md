# The packages stayed with a node that was cut off, and piled up on one after a roll

**Found by** two independent reviews of the clients.

**How it showed.** Behind a balancer, every write failed for as long as the client's node was cut off. After one restart of each of three nodes, 60 clients were all on the first.

**Cause.** A refusal moved a call to the next address, but never to a new connection. All clients had the same order of addresses, and none ever went back.

**Fix.** A connection that has only refused for a second is closed. Each client shuffles its addresses, and returns to the first once a read in the background shows that it serves. A name's IP addresses are shuffled too.

| Not chosen | Why |
|---|---|
| Reconnect at each refusal | An overloaded node would get a handshake for each command that it sheds. |
| Only shuffle | The node that restarts last would get no client back. |
| Send a caller's command home as the trial | Each trial of a frozen node would hold a checkout for 4 s. |
| A field of `INFO` that says whether the node serves | The node finds that out by a read, which `INFO` must not wait for. |

**Tests.** `TestAConnectionThatOnlyRefusesIsLeft` and `TestAClientReturnsToItsNode`.
