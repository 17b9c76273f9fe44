# Many clients of one node write at the same moments

**Problem.** The shop has 48 clients, each with a blocking call for each command. At 30,000 commands a second, each of their 144 connections carries 200, so nearly every command is a packet, a system call and a wake-up, in each direction.
With 4 million rows, all in memory, client connections were 47% of a node's CPU, and a command cost 85 to 100 µs where the first benchmark's cost 12.

On our VMs a packet costs more still. Their network is a tunnel, run by processes on the same four cores. At 30,000 a second a node used 1.5 to 2 cores, the tunnel 0.9, and seen from outside the VMs were 95 to 99% busy.

No client is busy by itself, so [the beat](send-policy.md) never began. A node now tells its clients when it is *crowded*: when 16 or more send it 8,000 commands a second between them. They then all write at the same multiples of
3 ms of the cluster's time, and the node finds their frames together.

## Options

Single trials on three four-core VMs. The p99 is of reads, then of writes.

| Option | Commands a second | p99, ms | |
|---|--:|--:|---|
| Write at once | 70,000, in memory | 47 / 84 | |
| Every 3 ms, all together (`54f32cd`) | 70,000, in memory | 17 / 22 | Chosen. 75 µs a command. |
| Write at once | 60,000, in memory | 16 / 20 | |
| Every 2.5 ms, each by its own clock | 60,000, in memory | 18 / 23 | The packets are fewer, but each still wakes the node. |
| Every 5 ms, all together | 40,000, 900 million rows | 37 for writes | No better than 28 and 34 with 3 ms, on other VMs. |
| Replies held for 1.5 to 3 ms | | | Nothing that we could tell from noise. |
| [Frames without gRPC](client-frames.md) (`28d9f7e`) | | | Kept. It saves up to a tenth. |
| `--cores 3`, to leave the tunnel one | | | Nothing clear. With 2 the nodes collapsed. |

## Left undecided

A crowded node does not count as busy, since its clients' connections are not on its beat. So at 30,000 a second it writes 8,000 packets a second to its two peers. Making it busy cut those to 1,500, and all packets by a third, but
added about 3 ms to each round trip between nodes, and left the cores nearly as busy. The trials were made just after restarts, on hosts whose other guests took up to a core from each VM, and the p99 was no better in any. We left it out.
It deserves a trial on quiet machines.

**Wrong guess.** That a lower rate would have a lower tail. Below the crowd's threshold every command travels alone, and 15,000 a second kept these VMs nearly as busy as 25,000.

**Superseded.** The clients' beat is now the one period of [a node's rounds](rounds.md).
