# After a restart on disks with no room, a range could not be read

**How it showed.** The nodes restarted with under 16 MiB free, and a write was among a range's last entries. Every read got `TRYAGAIN` until space was freed, and no hold expired.

**Found by.** An independent attempt on the fix of [outage-stops-time](outage-stops-time.md).

**Cause.** That fix. Reads wait for the entry that regains the time. It named the write's id, and such followers took only entries that told the time and nothing else. An entry with refunds would have held up the later ones too.

**Fix.** They take any entry that has no request in it (`entry.TellsOnlyTime`).

**Test.** Scenario `outage-is-counted`.

**Cost.** Such an entry may take up to 384 KiB of the last free space, though it is usually a few dozen bytes.

**Tried and failed.** Nothing.
