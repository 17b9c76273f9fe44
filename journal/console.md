# The node that serves the console gathers the rates and keeps their history

**The problem.** A heat map needs every range's rate every second, and a past in which the ranges were other than they
are now. Metrics must have no series per range, and a cluster that nobody watches should pay nothing.

**Who does what.** One design was built; the others were only reckoned.

| Option | Why not, or why |
|---|---|
| The browser asks every node | It would need a route to each, and each one's certificate. |
| Nodes sort their traffic into bands that the serving node chooses | The bands' keys, sent to 120 nodes, outweigh the rates themselves, and a band cannot be opened up afterwards. |
| **Nodes report rates for their busy ranges; the serving node keeps the history and draws** | A few bytes for each busy range, none for an idle one, and the browser's share has a fixed size. |

**History without old maps.** A range keeps its first key and never goes away. So a column is one number for each range
that then existed, in order of birth, and a younger range was part of its nearest older neighbour to the left. Two
minutes of 20,000 ranges come to under 10 MB, and a split shows as one band becoming two. Merging ranges would end this.

**Two samples of keys.** Taking a sample empties it, and hot ranges are split by one. Sharing it would have let a viewer
delay a split, so the console has its own.

**Measured**, all on one overloaded machine, in Chromium:

- 20,000 ranges on six nodes, 6,000 commands a second: a view of a minute's history was 45 KB and took 36 to 54 ms, and
  a scrape of a node with 9,700 replicas was 20 KB and took 16 to 42 ms.
- The same cluster idle, over 20 s: watching added 1.0 s of CPU on the serving node, and at most 0.4 s on any other. No
  goroutine of the console was left 23 s after the last request.
- 120 nodes: a view was 72 KB. The page kept working, but the nodes had a twentieth of a core each, one view took 7 s,
  and the run was given up at about 3,400 ranges. **120 nodes and 20,000 ranges were not tried together.**

**Wrong guesses.**

- A node that misses a second's deadline drops out of that second's totals, which looked like a fall in traffic. The
  page now says how many nodes are missing.
- Colours first ran from the coolest cells to the hottest. Ranges left idle by a finished sale then turned all ordinary
  traffic orange, and hid the splits. The scale now starts just below the median.
- 512 MiB a node was too little for 20,000 ranges on five nodes: the heap stood at its limit, and thousands of ranges
  were without a leader. With six nodes of 2 GiB, and somewhat less else on the machine, all was well.

## Following the page on operations

It was followed on loopback with TLS and tokens, and with Prometheus scraping: founding, a fourth node in and out, a
rolling restart and an emptied disk under checked traffic, and then a reboot with a node away, a power cut and a lost
majority. A reboot was a kill and a deletion of the marks. There was no systemd to run the unit, so it was checked with
`systemd-analyze verify`, and its command and variables were run by hand. Later its `ExecStart` line and its environment
file, with other paths, addresses and memory, ran three nodes as a user without privileges or capabilities, through a stop, a
kill and two restarts. They made no system call outside the unit's filter. What the first trial changed:

- A rolling restart had no way to wait for health; hence `status --wait`.
- Nodes logged nothing on losing each other. The first remedy warned at every founding and restart, and about removed
  nodes. A silence must now last three seconds.
- The flag for the marks' folder was hidden, though a service and a container both need it.
