# In an overload, a pipelined commit overtook its refused reserve

**Fixed** before any release. No count was wrong.

**How it showed.** An independent review sent each cart's reserve and commit in one Redis pipeline, to overloaded nodes. Of 503,640 carts, 31,098 got `TRYAGAIN` and then `NOHOLD`.
A refused commit stays refused, so sending both again held the stock and sold nothing. A build of some hours earlier had no such cart in 733,160.

**Cause.** The port had begun to [refuse by the verb alone](../refusing-at-the-door.md), and a commit outranks a reserve. Before, the two had shared a queue, and the second shared the first's failure.

| Option | Verdict |
|---|---|
| Refuse every ending that follows a refused reserve | A connection that serves many shoppers would have nearly all its commits refused, which are what an overload must favour. |
| Let `NOHOLD` bind nothing | A repeat could then sell a cart whose caller had been told that it was not sold. |
| **Remember the refused carts' names until the connection runs out of input** | **Chosen.** It costs nothing outside an overload, and needs no timer. |

**What remains.** A commit that arrives after its reserve's refusal has been sent still goes ahead, as it always did. The port cannot know what the client had read by then, so the manual says to await the reserve's reply.

**Test.** `TestACommitThatWasSentBehindItsRefusedReserveIsRefusedToo`.
