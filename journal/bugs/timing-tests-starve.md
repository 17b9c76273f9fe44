# Tests of deadlines failed on a starved machine

**Found by** running many race builds at once on three cores.

**How it showed.** Of 24 runs of the Redis port's tests of deadlines, 20 failed. Of 48 runs of `TestALargeValueCrossesANarrowLinkOnce`, 9 sent the value twice.

**Cause.** The tests went by the wall clock. A node that stands still for 0.83 s must refuse an increment, and a client whose node is silent for a second should ask another.

**Fix.** The port's tests run under package `synctest`, over real sockets, since the port asks the kernel about those. Nothing waits in the kernel: the test polls,
and lets the clock move once no goroutine can run and no byte is in flight (`resp/virtual_test.go`). Two tests thereby lost their excuses for a busy machine.
The client's router is given a clock that goes by the bytes that the narrow link has carried.

**Tests.** Under the same load, 24 of 24 and 96 of 96 pass. The client's test still fails if links never count as crawling.

**What failed.** Waiting until every byte was acknowledged took 40 ms of real time for each step. The test compares what one end has sent with what the other has received.

**Cost.** Three entry points for tests: `reactor.NewManual`, `gate.ListenBy` and the client's `routerRuntime`. Tests that use go-redis, or the kernel's own clock, stay in real time.

**Real time leaked in** through the kernel's word on how long input had lain unread. A test process that stood still for a second had a pipeline refused as too old.
With such stalls injected, `TestAStoppingPortClosesBetweenTwoPipelines` failed 160 of 195 runs. Under the virtual clock that age is now zero.
