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

**The rest, mended later.** A commit that arrived after its reserve's refusal still went ahead, and so did one whose reserve had got `TRYAGAIN` for another reason than an overload.
The port cannot know what the client had read by then. So a connection now remembers the versions of its last 512 to 1,024 refused reserves, whatever refused them, and answers the next commit or sale of each `TRYAGAIN`.
A repeat of the reserve on that connection ends the note. A client that has repeated it elsewhere pays one retry. Releases, extensions and the commits of earlier versions are no longer held back.

**Tests.** `TestACommitThatWasSentBehindItsRefusedReserveIsRefusedToo` and `TestACommitThatComesAfterItsReserveWasRefusedIsRefusedOnce`.
