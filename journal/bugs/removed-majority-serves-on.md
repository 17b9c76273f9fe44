# Lost nodes that had been removed served their old counts for good, though their seeds knew better

**How it showed.** After `larch recover` on n3, new nodes were added, and n1, n2 and n3 were removed. n1 and n2 came back on their old folders, with the new nodes in their `--join`, and went on as a cluster of two.

**Found by.** An independent review of the operator's verbs.

**Cause.** The new nodes answered only that they had been removed. That is final only if no other seed admits the node, and each admitted the other.

**Fix.** A removed node whose directory has been given up is welcomed like any other, and so hears of the reform, and of its removal. It [believes a seed that joined after it](newcomer-called-a-fork.md).

**Test.** `TestARemovedNodeHearsOfTheReformThatGaveItUp`.

**Cost.** Such a node does not exit until its next start. It serves nothing meanwhile.

**What is left.** Removed nodes whose `--join` names none of the new ones hear from nobody, like [a majority behind a cut](majority-behind-a-cut.md).

**Tried and failed.** By reading: making every refusal final would let one node that was itself given up stop the survivor's new members.
