# In a large cluster, a suspension of distant nodes could hide another

**How it showed.** Among fifteen nodes, a range's majority lost an id window, and went on cut off from every neighbour that could tell it so.
A node that was not their neighbour, or a Go client, was then suspended for a window with a write in hand, its clock stopped. It woke, and reached them before it had heard from anybody else. The write counted twice.

**Found by.** Mending [the same among neighbours](client-sleeps-in-turn.md).

**Cause.** The sleeper saw just what it would if it had not slept, and were sending its first write in a while to a healthy range. Only to have heard that range's silence *before* the write began tells the two apart.
A node heard only its neighbours, and a client only what some node had heard.

**Fix.** Heartbeats pass on how far each node's clock is known to have come (`clustertime/readings.go`). The tree of gossip parents takes that to every node. A write keeps its timestamp, on its way to a node, only if
that node's clock was known to be within half a window when the write began. Otherwise the copy goes as one of any age, and is refused. Members of one range have their witnesses, as before.
The topology counts a node as *apart* if nothing has been heard of it for a quarter of a window, neighbour or not.

**Test.** `TestNoWriteAppliesTwiceThoughItsNodeSleepsAfterDistantOnes` and `TestNoWriteAppliesTwiceThoughItsClientSleepsAfterDistantNodes`, which failed before; `TestAnIdleNodeIsNotRefusedByDistantOnes`;
`TestOnlyWhatWasHeardBeforeAWriteBeganVouchesForIt`, which catches the mutant `distant-nodes-trusted`.

**Cost.** The wire format is 9. Each link carries about eight bytes for each node of the cluster, sixteen times in a window, and in every heartbeat to a neighbour that is down.
News takes up to 200 ms for each hop. For that long after a node has started, or has been paused for half a window, or cluster time has leapt by as much, its writes to ranges of which it has no replica can get `TRYAGAIN`.
So can an idle node's first write, in a large cluster whose window is only a few seconds. A Redis write that is in doubt at such a time keeps later ones on its key and connection waiting, for up to a window.

**Thought through, and dropped.** Taking every distant node for a silent one refuses the first write to it after each idle window, with no fault at all. Heartbeats between all pairs would take a million connections for a thousand nodes.
The range cannot hold the doubt: it does not know of a client before that writes, and all of its neighbours may have slept with it. A leap at each node that hears of a return would add up across the cluster.
