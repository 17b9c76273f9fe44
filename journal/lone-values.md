# A large value goes round a narrow link once it cannot cross in time

**Problem.** The Go client left [a lone value on a crawling link](bugs/lone-value-stays-on-narrow-link.md), since a second copy halves the rate if the narrow part is its own.

| Option | Verdict |
|---|---|
| A probe by another node | A small one overtakes the value on a shared link too. A large one costs as much as the copy. |
| Go round after a third of the time | On a shared link, a call that needed over two thirds of its time would now fail. |
| **Go round if the measured rate misses the deadline** | Chosen. That call has nothing to lose. |

Only the last was built. The link gets a quarter of the call's time to recover, and a value goes round once. A read's size is that of the message which has begun to arrive.
It is tested in the router, with staged rates, and was not run on a shaped link.

**Wrong guess.** That the client must first learn whether another link is wider. It need only know that this one will not do.

**What is left.** A value that will just make its deadline stays on the slow link. A hopeless copy also takes a share of a common link from other calls.
