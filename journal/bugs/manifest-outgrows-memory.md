# After weeks of uptime, a restart was slow and exceeded `--memory`

**Found by.** An independent review of Larch against Pebble's source. A node of 256 MiB added 39 bytes a second to Pebble's manifest, and peaked at 380 MiB as it started with one of 37 MiB.

**Cause.** Pebble lets the manifest reach 128 MiB. Opening replays it, and keeps every table that it ever named in memory. The manifest is replaced only after that, so a start that was killed for its memory would be killed every time.

**Fix.** The manifest now rotates at 1 MiB. One of more than 2 MiB, from an earlier release, is condensed as Pebble opens it: Pebble itself replays it a mebibyte at a time in a store in memory.
The file is not changed, and Pebble replaces it at its first flush.

| Reading a store after 500,000 flushes, whose manifest has 37 MiB | Time | Peak memory of the process |
|---|--:|--:|
| Pebble unaided | 2.4 s | 433 MiB |
| Condensed | 3.5 s | 43 MiB |

That is one run each of `PeekVacated` in a test binary, on four busy cores. A start reads the manifest twice.

**Dropped.** Decoding the records ourselves copies a private format. Rewriting the file would destroy what follows a damaged record, before anyone has judged the damage.

**A wrong guess.** We took it that Pebble writes a new manifest as it opens. It does so at its first flush, so the first version condensed nothing, and recursed for ever.

**Tests.** `TestTheManifestStaysShort`, and `TestTheLongManifestOfAnEarlierReleaseOpensWholeInLittleMemory`.
