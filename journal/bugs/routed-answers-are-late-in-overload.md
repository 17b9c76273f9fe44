# In an overload, answers by gRPC and the Redis port are later than 100 ms

**Open.**

**How it showed.** On one-core nodes that were offered twice their rate, the usual second's p99 of answers was 126 ms by the Redis port and 159 by gRPC, against 80 by the Go client. The goal is 100.
[Another page](../refusing-at-the-door.md) has the runs, and what was tried.

**Cause.** A command from those ports is routed, and stands in the queues of two nodes. It waits about a dozen times for a processor. A refusal by gRPC also costs about 2 µs, so the sockets do not stay empty.
And a leader allows routed commands twice its usual queue, so that the excess is refused at the ports before it has been forwarded.

**Why it is not mended.** The one rule that met the goal by every interface made a sixth fewer carts, and would have a node that is catching up refuse nearly all its callers.

**Later.** [Allowing for pauses](../a-pause-is-no-overload.md#the-result) made gRPC's p99 about 12 ms later, and its answers a sixth more. We guessed that the usual rate was too high, since it does not learn while there are arrears.
Letting it learn throughout an overload changed nothing in the model of a node, and served less on simulated nodes that pause: 0.68 of their limit for 0.72. So that was dropped.
On five cores of a crowded machine, the generator was the limit, and one build's p99 ran from 143 to 426 ms.

**Test.** `TestInAnOverloadRoutedCommandsAreAnsweredAsPromptlyAsAGoClients` is expected to fail. It shows only the last of those causes, since simulated processors cost nothing:
in the first second of an overload, routed reads have a p99 of 141 ms and a Go client's 71. From the next second on they have 50 to 56 and about 46. So a change that makes it pass must still be timed on real nodes.
