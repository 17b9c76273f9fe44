# With one replica, an old copy that was called moved served its old counts

**How it showed.** Keys read 100 after a confirmed 40. The copy had rightly waited, since a seed knew better, and a rolling restart then freed it.
It also served at once if the one seed that it asked had restarted.

**Found by.** An independent review of the fixes.

**Cause.** [A fix](moved-node-stops-its-ranges.md) took the lack of an objection for consent, and objections lived in one seed's memory.

**Fix.** The operator's word needs positive evidence. Every other node answers, one has heard the original in the run that was copied, none has heard
more than the copy has, and all have been running since. See `witnesses` in package `directory`.

That left writes of which no other node had heard. So the copy must also be of an *offer*, which a node makes as it stops in good order. An original that starts
on an offered folder first adds a batch to its log, and serves nothing until another node has heard that. No write after an offer then goes unnoticed.

**What failed.** Counting the word only for the process that was given `--moved` left the seed that had restarted.
Confirming at once let an original that was only paused wake and serve. A wait of 22 s mended that, and the offer has made it needless.
We called the unheard writes impossible to notice, having looked only at the copy and not at the original.

**Tests.** Scenarios `old-copy-is-called-moved` and `only-replica-moves`, and `TestAMoveCoversNoLossButTheCopying`.

**Cost.** The move needs `larch recover --restored`, as in the last release, if the original was killed, if another node restarts during it, if there is no other node, or before format 10.
Unlike in the last release, a node of a one-replica cluster waits if all the others went out of reach during its planned stop. It cannot tell that from a move of which it has not heard,
so either it or every moved copy must wait.

**Since then.** That fix has been deleted, with the tests of its refusals, because [copies are no longer proved current](../the-operators-word.md). With one replica every copy waits for a `larch recover` that admits the loss.
