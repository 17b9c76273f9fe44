# A node from `go install` keeps to its memory, and a pod keeps its mark in `/dev/shm`

## cgo and the budget

**Problem.** `go install` uses cgo wherever there is a C compiler. Such a node had gone 28% over 512 MiB, and the remedy was a
warning. With cgo, Pebble takes its memtables and cache from malloc.

**A wrong guess.** A build with cgo took a quarter of the budget from Go's heap for Pebble, which has needed only a fortieth since
rows moved into files. We guessed that the starved collector was giving way. But correcting only that made the peak worse: the
stale quarter had been hiding the fault. Two floods of large values at 512 MiB did not show it at all, so we dropped the test that
we had written with one.

**The cause** showed in `/proc/PID/smaps`: one glibc arena for each thread, each keeping what had been freed into it.
Three nodes of 256 MiB, on four cores of a busy machine, wrote and read 1 MiB values in 128 ranges for 30 s, while one was paused
nine tenths of the time. Each row is one run, and gives its largest node.

| Build | `--cores` | Arenas | In arenas, MiB | Peak, MiB |
|---|--:|--:|--:|--:|
| Static | 2 | | | 227 |
| cgo, as it was | 2 | 12 | 37 | 227 |
| cgo, with the static build's heap | 2 | 14 | 50 | 278 |
| **The same, with malloc confined** | 2 | 1 | 4 | 238 |
| Static | 32 | | | 381 |
| cgo, as it was | 32 | 40 | 86 | 419 |
| **cgo, with that heap and malloc confined** | 32 | 1 | 4 | 382 |

**Choice.** A C constructor gives all threads one arena, and fixes the size from which a block has a mapping of its own. Those
mappings are not in the fourth column. We did not measure the two settings apart. Both builds now have the same limits. In
`TestThreadsDoNotKeepFreedMemtables`, 32 threads kept 127 MiB before, and keep 1 to 2 MiB now.

Not built: a fork of Pebble without malloc, since `go install` refuses a module with `replace`; starting again with
`MALLOC_ARENA_MAX` set; and a timer for `malloc_trim`.

**A second fault, in both builds.** With 32 cores even the static node went 49% over. Each core adds apply workers, and
what they hold is in no share of the budget. With only eight workers the peak was 291 MiB. Our first guess, admission's bytes
for each core, left it at 369. So by default a node now uses at most one core for each 128 MiB. A `--cores` beyond that is obeyed,
and can still pass the budget. Counting the workers' memory would be the full cure, and is not built.

## Kubernetes

- **Certificates.** A node reads `tls.crt` and `tls.key`. The manifest could have renamed them, but so would every other user of a
  secret have had to. A certificate's contents decide what it grants, so its name adds no risk.
- **Data** is in a folder below the volume's top, which root owns. The node's check of its folder needed no exception: it closes the
  folder again after `fsGroup` has opened it.
- **Marks** stay in the pod's `/dev/shm`. An `emptyDir` in memory is the obvious place, but it is subject to `fsGroup`, and a node
  refuses a mark that its group can write. That is reasoned, not seen under a kubelet.
- **Readiness** is `/readyz`. With `/servingz`, an outage would make every pod unready at once. The price is that the Service keeps a
  node which is cut off.

[The manual](../docs/install.md#what-has-been-run) says what was run. A replaced pod was ready in 1.8 to 3.4 s, and in 5 to 6 s beside a dead node.

## How each part was tried

| Part | How |
|---|---|
| Archives | amd64 ran the demo outside the checkout. arm64 has only served a write and a read as one node, under QEMU. |
| `larch.yml` | Kubernetes 1.34's API server and controllers, with no kubelet, admitted three pods at once under the `restricted` policy. The budget allowed one eviction, and refused a second. |
| The pods | Three nodes ran with the manifest's settings, as non-root first processes in read-only roots. Volumes and secrets were laid out as a kubelet would. They took a renewed certificate, and were replaced in turn on new addresses, also with one node dead. |
| `Containerfile`, `certificates.yml` | Not run. The trial's certificates came from OpenSSL. |
