# With one replica, an old copy that was called moved served its old counts

**How it showed.** Keys read 100 after a confirmed 40. The copy had rightly waited, since a seed knew better, and a rolling restart then freed it.
It also served at once if the one seed that it asked had restarted.

**Found by.** An independent review of the fixes.

**Cause.** [A fix](bug-moved-node-stops-its-ranges.md) took the lack of an objection for consent, and objections lived in one seed's memory.

**Fix.** The operator's word needs positive evidence. Every other node answers, one has heard the original in the run that was copied, none has heard
more than the copy has, and all have been running since. See `witnesses` in package `directory`.

**What failed.** Counting the word only for the process that was given `--moved` left the seed that had restarted.
Confirming at once let an original that was only paused wake and serve, so a move now takes 22 s.

**Tests.** Scenario `old-copy-is-called-moved`, and `TestAMoveCoversNoLossButTheCopying`.

**Cost.** The move needs `larch recover --restored`, as in the last release, if another node restarts during it, if there is no other node, or before format 10.

**Open.** Writes of which no other node heard, because the original was cut off from all of them or died within a heartbeat. That takes a false `--moved`, and
[looks like a true one](histories-alike.md). The scenario `known-issue-unheard-original-is-called-moved` is expected to fail.
