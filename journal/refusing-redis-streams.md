# The Redis port leaves refusing to the router

**Problem.** Offered twice what it holds, the port should answer as much as it holds, and refuse the rest quickly.

A client that waits for its replies keeps the excess to itself. All that a node sees is 48 full pipelines, each answered in about 35 ms, and a batch job looks the same.
To refuse half of those would give errors to programs that get none today, so we did not. But many libraries share one connection among their callers, and never wait.
`larch bench --via redis-streamed` does that. Its callers try each command three times.

| Refused by | Two-core nodes, offered 520,000/s: answered, and within 250 ms | Four-core nodes, offered 900,000/s |
|---|---|---|
| **The router, as before** | 222,000 and 176,000, of 450,000 | 449,000 and 348,000 |
| The port too, by a forecast of the router's quota ([patch](patches/refusing-by-forecast.patch), which needs the other's `loader.go`) | 248,000 and 176,000 | |
| The port too, after 50 ms in the socket, once the router has refused one | 178,000 and 126,000 | 611,000 and 531,000, but 429,000 in its last second |
| The port too, while queues stand in many sockets ([patch](patches/shedding-in-the-port.patch)) | 94,000 and 49,000, while the machine ran at about half speed | |

Each cell is one trial of 4 or 5 s on a busy machine, where the smaller nodes held under 150,000 a second and the larger under 450,000. None of the three is clearly better, so none is kept.
**The goal is half met.** The port answers as much as it holds. But the median refusal takes 60 to 100 ms, and the p99 of answers is 0.7 s on the larger nodes.

The larger nodes answered 780,000 a second, at 13 µs, in a second in which nothing was refused. Once admission set a limit, they answered 390,000 to 490,000, and no sooner.
On the smaller ones the limit left a few hundred calls under way, so the batches were small, while the queue stayed in the sockets. That is where to look next.

**Wrong guess.** That a refusal in the port would cost next to nothing. It must still be read, parsed and answered in order, and a quicker refusal only brought its two retries sooner.
