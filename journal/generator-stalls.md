# The load generator keeps few pointers, so that its own pauses are not measured

In a full run of the shop at 165,000 commands a second, every command stalled for 70 to 200 ms, exactly every two minutes. That is when Go forces
a collection. A profile of the generator showed 215 ms of marking on three of its twelve processors, while only eight cores were busy.

We guessed that the ledger of 41 million keys was being marked. It held no pointers, and cost 10 ms of CPU. There were three other causes.

- **The calendars** kept a slice for each slot, and a long run has over a million slots. They are now lists in a slab. The ledger's maps became
  tables of 1,024 arrays, which have fewer objects still but take up to 1.8 times the memory. With that ledger and the calendars of a long run at
  300,000 a second, and no traffic, marking fell from about 200 ms of CPU to about 10.
- **A crew slept in a system call**, and so kept a processor from the callers until the runtime took it back. It now waits for an `ontime` timer.
- **An overload leaves objects behind.** After a node was frozen for 1.5 s, marking took 330 ms of CPU in place of 50. Lanes now drop their spare
  commands, but Go never frees a goroutine's descriptor, so a run that has been overloaded still marks for longer.

We also tried keeping idle callers, since a new goroutine spends 6% of the generator's CPU on growing its stack. Handing work to them cost a part of that
again, their stacks had to be marked, and the gain was within the noise of a shared machine, so we left it out.

The changes have not yet been measured in a full run.
