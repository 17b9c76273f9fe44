# `Dial` never ended on a narrow link to a large cluster

**How it showed.** With half a megabyte of ranges and a link of 200 KB a second, the Go client's `Dial` failed however long it was given.

**Found by.** An independent review suspected it, by reading. It was then staged in the test below.

**Cause.** A page of the topology may have 512 KiB, and had 2 s to come. One that took longer was dropped, and asked for again.

**Fix.** The 2 s now bound a silence, and a page that keeps coming has a minute. The time that such a page tells is out of date, so the client takes only its nodes and ranges, and asks once more (`client/topology.go`).

**Test.** `TestDialCrossesANarrowLinkToALargeCluster`, which failed before.

**Cost.** A node that trickles a page can hold up a refresh for a minute, where it was 2 s. The topology is no longer fetched through a proxy that `HTTPS_PROXY` names; commands never were sent through one.

**What is left.** `Dial` still ends at its own timeout, of 10 s by default, so give it more on such a link. It needs about 70 kbit/s for a full page, and the list of nodes must cross in 2 s.
