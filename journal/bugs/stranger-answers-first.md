# Another cluster was believed when the right seeds were slow

**How it showed.** One of four addresses had passed to another cluster, and the three right nodes were a second slow. The stranger acknowledged 5 of 5 deliveries.

**Cause.** Without `--cluster-id`, the first answer was believed if no other contradicted it within half a second.

**Fix.** A cluster is believed only if more than half of the addresses are its own. An address counts if it answers for that cluster, or if the cluster lists it
as one of its nodes', be that dead or removed. A lone survivor knows the dead, so `status` and `recover` work as before. A stranger does not know the right nodes, however long they are silent.
A node that is joining leaves out the seeds which say that they have yet to join.

**Test.** `TestAStrangerIsNotBelievedHoweverLongTheRightSeedsAreAway`, and `TestFind`.

**Cost.** Only without the id. While half of the addresses or more are silent, finding the cluster takes 2 s, where it took half of one. If half or more are dead and also unknown to the
cluster, as when they are other names for its nodes, old addresses, or nodes that are yet to be started, it is refused with a message that asks for the id or a shorter list.
The admin service's directory has one more field, for the addresses of removed nodes.

**Tried and failed.** An independent review waited 3 s, which a slower cluster outlasts. Demanding that most seeds *answer* was rejected, since it would refuse `larch recover` when it is needed.

**Found by.** An independent review.
