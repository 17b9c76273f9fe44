# On full disks, writes that were pipelined with an extension used up the reserve

**How it showed.** An independent review filled all disks, and pipelined an `EXTEND` of a live hold with releases of unknown ones. Each release left a record, until no hold could be sold and nothing deleted.

**Cause.** The Redis port sends a key's pipelined commands as one request, and a request was taken whole if any of its writes concerned a live hold. Such a request also left a record under its token.

**Fix.** Each write is judged as it comes to be run. One that would free nothing gets the new code `NoSpace`, which the port answers with `TRYAGAIN`, and its neighbours go on. If that is all of them, the request is refused as before.
A request that only extends leaves no token, unless another copy may be on its way. A sale is also no longer refused for being pipelined with an `ADD`, or for waiting behind a refused request.
A request that has a `SET` is still refused whole, since its value would take a place in the log.

**Test.** `TestOnFullDisksEachCommandOfARequestIsJudgedByItself`, which failed without the fix; `TestOnFullDisksARefusalIsOnlyForItsOwnCommand`; the model test; and the mutant `extend-drains-reserve`.

**Cost.** One more code, in the new disk and wire formats. Commands that wait behind a refusal are now tried in turn.

**Tried and failed.** The review tried refusing the whole request if any of it would waste space. That refused the sale of a live hold whenever it was pipelined with the release of an unknown one.

**Found by.** An independent review.
