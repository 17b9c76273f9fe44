# A lone `INCR` was refused after large values

**Found by** an independent review of [the fix for resent pipelines](pipelines-are-resent.md), which caused it.

**How it showed.** On a link of 20 Mbit/s, a connection stored 200 values of 64 KiB, awaiting each reply. Its next `INCR` got `TRYAGAIN`, as part of a pipeline that was too slow.

**Cause.** Requests that follow each other closely are one flow, and the flow summed the time that each had taken to come.

**Fix.** That time is forgotten for up to 64 commands that came by themselves, and were all answered before more came (`flow.go`).
To forget everything whenever all is answered would be wrong: a slow pipeline now and then stops between two commands by chance, with all answered.

**Test.** `TestSlowRequestsThatWereAwaitedAreNotOneSlowPipeline`.

**Not covered.** Awaited pipelines of more than 64 commands each, sent without a pause over a slow link, still add up. An `INCR` among them can be refused, and a retry after 250 ms works.
