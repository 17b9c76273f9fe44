# Do a starved node's links need a beat of their own?

## The questions

They were written down before any machine was borrowed. On shared VMs [most of a cart's cost is its share of the rounds](flat-cost.md#the-answer): packets, syncs and wake-ups take half of a server's busy cores.
Clients write on a node's beat, but the links between nodes write whenever the workers run out of tasks. With eight peers and carts across ranges, each frame that comes causes several that go.
One machine cannot say what that costs, since loopback's packets are cheap. Nine servers are the fewest on which a node has the whole shop's number of peers.

| Question | The answer that we expect |
|---|---|
| What does a beat of 3 ms for the links save? | Half of the packets, and 0.7 of a core of four |
| What does it add to a write? | 5 ms in one range, and 15 across ranges, less what the shorter queues give back |
| Do rounds of 6 or 12 ms save more? | Another 0.4 of a core |
| Do the log's syncs need a beat too? | No, since frames that come together share their syncs |
| Are fewer commands given up? | Yes, by ten times, at a rate at which the slowest machine is now full |
