# With a beat on their links, healthy nodes said that they were pressed

**Found by** an independent review of leadership, on real processes a millisecond or two apart. It was a regression, and was never released.

**How it showed.** Each machine ran a batch job at idle priority, beside 300 carts a second. A reserve's median went from 10 to 38 ms. A restarted node was given no leaderships, and one that stuttered kept its own.

| Cause | Fix |
|---|---|
| Probes waited for [the beat](../links-on-the-beat.md) at both ends. At 6 ms that made every answer late, so every node whose processors were full took itself for overworked. | A heartbeat has its link written at once. That is at most 200 more packets a second. |
| The beat went by everybody's use of the processors. A job that took only what Larch left held it at its longest. | Other programs' time counts only while Larch does most of the machine's work. A host's stolen time is no program's. |

The sixty VMs ran with the first of these, so some of their nodes may have been pressed for no reason.

**Tests.** `TestALinkThatIsHeldBackGathersMessagesUntilItHasAFrameOfThem` and `TestOtherProgramsCountOnlyWhileTheProcessDoesMostOfTheWork`.
