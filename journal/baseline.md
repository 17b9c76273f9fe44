# Speed is compared with one baseline, commit `e035359`

Commit `e035359` is the version from before the work on speed. Later figures are compared
with it.

Three nodes of four cores, 500 ranges, 2 million keys, a 30 s id window, trials of 10 s. Both builds were driven by the
generator and client of `8088ee5`, in alternating runs on a quiet machine. No answer was wrong.

| | Held/s, by round | CPU µs | p99 ms at a tenth, read / write | Loading, s |
|---|---|---|---|---|
| `e035359` | 367,000; 312,000; 312,000 | 25.8; 28.9; 28.1 | 5.3 to 5.5 / 6.6 to 6.7 | 8 to 9 |
| `8088ee5` | 800,000; 578,000; 680,000 | 11.9; 16.3; 13.8 | 5.5 to 5.8 / 8.0 to 8.1 | 3 |

At 400,000/s, the one rate that both were offered, the baseline's write p99 was 42 to 71 ms and `8088ee5`'s about 10.
The price is in the median write, which went from about 4 ms to 5 to 7.

**A surprise.** With its own generator the baseline had not held 300,000/s even for 4 s ([wake-ups](wake-ups.md), with
more keys). The newer generator collects garbage rarely and its client sends fuller frames, and here the baseline gets
the benefit of both. So the factor of two is the server's alone.

**On 20 million keys**, in trials of 60 s, the baseline held 204,000 to 227,000 and `6ae6f15` 810,000 to 900,000.
In later rounds it held 184,000 to 227,000, and `7c40c94` 810,000 to 1,110,000.
[Performance](earlier-three-nodes.md) has the rounds and the commands.
