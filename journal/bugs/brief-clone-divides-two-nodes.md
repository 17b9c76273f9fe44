# After a brief clone, two nodes refuse each other for half a minute (open)

**How it shows.** n3 runs for a moment on a clone of its folder, which only n1 meets, and falls back to its old machine. Then n1 loses its mark. n1 and n3 refuse each other, while
n2 hears both. The ranges serve through n2 and n3, but for over 30 s they cannot do without either.

**Found by.** The simulator, in seed 84002651 of `1b15e70e`, where n2's disk began to crawl before that time was over.

**Cause.** n1 would publish the clone's incarnation within six seconds, after which nobody would hear n3's old folder. But n1's replicas cannot vote without an answer from n3,
so that would leave n2 as the only voter. n1 therefore waits until the leaders have replaced its replicas, which they do after 30 s. It then publishes, and n3 is rebuilt.

**A wrong guess.** We first wrote that nothing ends the dispute. In the seed, n1's replicas were replaced at 39.2 s and n2's disk crawled from 40.0 s, before n1 had published.
Ninety variants of the story without that last fault all settled by themselves.

**A second bug, which is mended.** Writing the scenario showed a wait that had no end. n1 offered to replace n3's folder, since n3 was silent and every range answered a read. But
those reads succeeded only because n2 heard n3. When n2 was then restarted, n3 heard nobody, took the offer and set its folder aside. n2 came back as the only voter, and the
ranges waited for an operator. A node now makes no such offer while one of its replicas needs that node's answer. The rule only withholds an offer, so it can discard nothing.

**Why the rest is open.** To publish sooner stops the ranges (mutant `recovering-witness-stops-the-range`). To let n1 hear the old folder would undo the fence: n1 may have
answered the clone's recovery request, and so promised to ignore that folder. The wait ends by itself and costs no answer.

**Remedy.** Stop n3, run `larch recover --excuse`, and start n3 again. It is rebuilt.

**Tests.** The scenario `known-issue-brief-clone-divides-two-nodes` is expected to fail, and goes on to try the remedy. `disputed-folder-is-kept-while-needed` fails without the mend.
