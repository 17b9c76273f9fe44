// Package scenario tells the races that we fear as stories, and runs them in the simulator.
//
// Each file in testdata is one story: a command, a line of dashes, and what
// came of it. The audit of package cluster runs throughout. What is printed
// leaves out exact indexes and terms, so that a story changes only when
// behaviour does. Run with -v for the trace, or -rewrite to accept new output.
//
// Do not stall a step worker, at elected for instance: the audit would wait for it for ever.
//
// Nodes are n1, n2 and so on. key= picks a range by a key in it, and is "k" if left out.
//
//	cluster [nodes=3] [trim-entries=N] ...  bootstrap one; see newStory for the settings
//	  ... compare-saves                     have followers compare their leaders' saves, however few the writes
//	add delta=N [id=X] [repeat=N] [via=n1]  STOCK.ADD, one at a time; via asks only that node's Host
//	reserve id=X qty=N ttl=D [repeat=N]     STOCK.RESERVE; each further hold has a number after its id
//	extend | commit | release-hold id=X     the rest of a hold's life
//	del | stock-set count=N                 STOCK.DEL; STOCK.SET
//	get [via=n1]                            STOCK.GET
//	holds                                   STOCK.HOLDS, to the nearest second
//	  ... background                        with any of these: do not wait; see answers
//	  ... door=n1                           with any of these: have that node route it, as for a Redis client
//	  ... within=D                          with any of these, or converge: fail if it takes longer
//	  ... known-issue=(NAME, OUTPUT)        with any line: it is expected to fail, by printing OUTPUT
//	  ... or=OUTPUT                         with any line: that output is as right, and luck decides which comes
//	keep-busy [until=save-audited]          write until the followers raise that event anew, and hold entries
//	flood n1                                more writes at once than a node admits
//	add-everywhere [repeat=N]               STOCK.ADD in every range at once
//	visit-quiet-products count=N            leave that many idle, and write to each just as its holds lapse
//	answers [sorted]                        wait for what was sent in the background; sorted is for a fair race
//	split KEY [background] | split-many N   divide a range, or N times
//	merge KEY [background]                  remove that boundary; in the background, return at the freeze
//	ranges [n1|count]                       the ranges' spans, those of one node's replicas, or their number
//	browse rate=N for=D                     read many keys evenly
//	lead n1 [background]                    transfer a range's leadership
//	change n4 step=add|remove [background]  a learner; the steps format8-promote and format8-demote are an old log's
//	enter-joint n1... | leave-joint         name the new voters; let them decide alone; both take background
//	change n4 step=promote|demote           both of those, for one voter
//	set-replicas N                          larch config set replicas
//	members                                 the range's, as its newest descriptor has them
//	grow [background]                       start one more machine, and wait until it has joined
//	verify | remove-node n1                 as an operator would
//	drain | activate n4 [via=n1]            likewise, but only ask, and only once
//	recover n1...|staged [background]       larch recover, by an operator who reaches only these
//	  ... excuse | cancel | restored        with those flags; also new-cluster and empty-lost-keys
//	  ... unsure                            the operator declines to say that any machine is off
//	  ... stop-before=(STEP, n1)            interrupted before it tells that node to freeze, prepare, commit or excuse
//	  ... stall-before=(STEP, n1)           that node's disk stalls instead, with the order in hand, until unstall
//	freeze n1...                            as a larch recover would that was then interrupted
//	forgive                                 let the ranges contradict what the audit has seen so far
//	rebuild n1...                           kill them, and start them on empty folders
//
//	cart reserve|commit|sell|adjust a=2 z=1 a cart's command, on one-letter keys; it takes name=, version= and ttl=
//	cart extend|release|get                 the cart is "m" if no name is given
//	many-carts count=N a=1                  reserve that many new carts
//	stock a z | gauges                      STOCK.GET of each; the drivers' metrics, summed
//	mark-step                               remember the step at which the cart is
//	late-write key=a hold=N [sell=N]        deliver a copy of that step's write; with forged, one that no record sent
//	late-note                               deliver a note that all its lines took it
//	audit-carts [mend]                      compare records with lines, as larch verify does
//	delay-mend                              no node begins that mend until the next await-mend
//	await-mend                              wait for the cluster's own mend after a recovery, and show what it found
//
//	kill n1... | shut-down n1 | power-off n1... | start n1... | pause n1 | resume n1
//	lend n1... | power-down n1...           shut down and lend the mark; the same, and power off, as in a planned reboot
//	suspend n1|client | wake n1|client      a pause in which the clock stands still too
//	isolate n1 | cut n1 n2 | heal           cut is one way
//	partition n1 n2...                      cut these off from the rest
//	hold n1 n2 [but-heartbeats]             keep messages back
//	release n1 n2                           deliver them late
//	overtake n1 n2                          let later messages pass those that are held
//	stall n1 at=EVENT|pool=NAME | unstall n1...
//	stall-rebalancers                       on every node, so that none takes back a change made by hand
//	crash n1 at=EVENT [power]               like stall, it takes key= and skip=N
//	slow-disk n1... D                       each sync of the log takes D; 0s ends this, and the next two
//	slow-replay n1... D                     so does each batch of entries read back from the log; see apply-bytes
//	late-flush n1... D                      each flush waits for D before it begins
//	fail-sync n1 | fill-disk n1... | exhaust-disk n1... | free-disk n1... | tamper n1
//	copy-disk n1 | restore-disk n1          take a snapshot of the volume; roll back to it, which keeps the anchor
//	restore-files n1 | empty-disk n1        a new disk: with that snapshot's files, which lose the anchor, or with none
//	flip-bit | lose-files n1 PATH-PREFIX [holding=TEXT]
//	move n1 [to=b]                          kill it, and copy its folder to a machine with other marks; all begin on a
//	readdress n1... | swap-addresses n1 n2  kill them, and give them other addresses
//	stage n1... [join=n2]                   until heal, run copies at other addresses, with each other for seeds
//	twin n1 [for=(n2, n3)]                  until heal, run a second n1 at its address, to which those nodes send
//	  ... as=copy|clone                     with move, stage or twin: of the files, or by default of the volume
//	misjoin n1 join=n2                      stop those copies, and start n1's again with that seed
//	say-moved n1...                         give them --moved from their next start on
//	come-home n1...                         kill them, and put their copies at their addresses; "add staged" writes there
//	ask-copy n1                             have a member ask the first of those copies, as if its --join named that
//	fall-back n1 [to=a]                     kill it, and return to the folder and marks that it left there
//
//	install old|new|newer|10 n1...          give them that build, and restart in turn those that run; with none, new machines
//	finalize [via= to=] | await-finalized   begin larch upgrade finalize; wait until every running replica has switched
//	formats | await-refusal n1              each node's versions; why its process ended because of its build
//	hold-gossip [off] | heard n1            lose what nodes tell each other of the directory; whether any takes n1 for live
//
// A story whose name begins with upgrade- is told twice: with this release as old and formats.Rehearsal as new, and with
// the last release as old and this one as new. "cluster from=10" makes old that format and new this release, in any story.
//
//	incr                                    INCR
//	  ... stamped-by=n1                     with any write: give it that node's tick, and hand it to the leader
//	late-copy                               hand the leader another copy of that write
//	set-window D                            larch config set id-window
//	open-port n1 | connect                  give a node a Redis port; make the story's connection to that
//	  ... on-conn                           with any command: send it on that connection
//	clog | withhold                         the node stops reading it; what is sent stops short of the socket
//	stop-accepting | unclog                 the port accepts nobody; all three end
//	pad D | frozen                          send what takes D to read; whether its gate has frozen
//
//	run D                                   let time pass
//	run-until D                             or until the cluster is that old
//	await n1 EVENT | count n1 EVENT         in any range but the directory, since forget-events
//	await-leader [not=n1] | leader
//	superseded n1                           how often it has heard of a later copy of itself
//	leads n1                                whether it believes that it does
//	ready n1 | await-ready n1 [within=D]    what /readyz says
//	needs-answer n1 n2                      whether n1 cannot recover without n2
//	in-files n1 TEXT                        whether any file of its runs has that in it
//	show [tail|uncommitted]                 each replica's standing
//	converge [repaired]                     require that all are current within 60 s, with equal checksums;
//	                                        repaired also requires the right number of voters, and no stray replica
package scenario
