# A worker applies many ranges' entries together

**Problem.** A busy range gets about one write in a round, and each was a task of its own. A write cost the leader about 16 µs, in a flat profile of first touches:
the applier, the machine, its trees, seven scratch buffers, the descriptor, the calendar, the call and its command.

Leaders' small entries now go to one queue. A task takes about 96 writes of any ranges, prefetches their memory one level of pointers at a time, makes all their look-ups together,
executes them, and answers them together. A save, a task, a large entry or a range whose look-ups need the disk goes to a worker by itself.

The machine's speed varied by half between runs, so we compared the rest of applying with the look-ups in the same profile.

| | The rest, as a multiple of the look-ups |
|---|--:|
| Batches, and look-ups together | 1.34 |
| And prefetching, the worker's scratch lent to the machines, and sizes published at each save | 0.96 |

We did not time those three apart. **The goal of 4 µs a write is missed:** on an overloaded node of two cores, a write still took over 20 µs, half of it look-ups.
We did not measure it on a quiet machine.

## What is left

- **Settling a row whose holds expire at different times** seeks in every run of ids: 3 to 5% of applying. It may also wait for the disk within a batch.
  We estimate that 42% of the shop's holds are on such rows. Keeping up to 16 expiries in the row would still leave 25%, so we did not build that.
- **A key is still hashed** for its look-ahead, its look-up, its put and its fingerprint. That is about 1% of applying.
- **One hot key** answered 214,000 writes a second when offered 300,000, on four-core nodes, and held none of 300,000, 450,000 and 600,000. The goal is 600,000.
  Its one apply worker was busy all the time: 36% looking up ids, 47% executing and 12% saving. Followers took a fifteenth as long to install.
  Looking ahead and saving on other workers could at best double the rate. The rest needs a run of writes to one key to read and store the row once.
- **Carts** kept up with 48,000 a second in trials of 3 s, with p99s of 34, 22, 40 and 61 ms at 8,000, 16,000, 32,000 and 48,000. None is within 20 ms.
  That was one run on a busy machine, and 950f4fe was not run beside it.

**Wrong guess.** That the hand-over and the bookkeeping of each entry were most of the cost. They were about a tenth.
