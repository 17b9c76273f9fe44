# The only current node set its data aside

**Found by.** An independent review of disks.

**How it showed.** Two nodes fell back to old machines, and the third restarted on its intact disk. It took their history, and 8
of 8 counts lost their sales.

**Cause.** An outnumbered node gave way unless its process had seen the seed go further. A restart forgot that.

**Fix.** The burden of proof is reversed. A folder gives way only if the seed's side has gone on with another folder of the same
node: it knows a run that this folder lacks, or has heard more syncs.

**Test.** `TestTheLastWitnessOfAHistoryDoesNotGiveWay`, `TestOnlyAFolderThatIsOutnumberedAndCanBeDoneWithoutIsReplaced`.

**What failed.** The first fix took any folder that had just changed its address for a clone, which left a sound folder
unprotected after a move. The second let a refusal by a node that had not gone back count as proof. An independent review lost the
same sales to that, through a node that had been down, or had just joined.

**Cost.** A clone that comes home waits to be emptied by hand if its seeds have restarted since they last heard its original.

**Tests that were wrong.** Three stories of `clones-come-home`, and the second test above, required a folder to give way without
that proof. They now require it to keep its data, and the stories that it serve nothing. `clone-is-replaced-once-outrun` has the
case with proof.
