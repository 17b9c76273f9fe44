# A store's token could steer an undo to another store's keys

**Found by** an independent review of the clients. A token for `s17/` rewrote its own import's record with the id of a chain-wide import, and a cursor for `s18/`. An operator's undo of that file then took `s18/kettle` from 50 to 1.

**Cause.** A token may write any record whose key ends in its prefix, and the undo believed the keys that the record named.

**Fix.** The ending of a record's key is the only part that the nodes vouch for. An undo refuses a record whose bounds or cursor lie outside it, and changes no key outside those bounds, whatever else it reads.
That ending could have a spreadsheet's guard which the keys lack, so it is now cut to what the keys really share.

**Cost.** An earlier release's import cannot be undone if all its keys were guarded alike, as in `'17-A` and `'17-B`, or were padded alike and taken with `--exact-keys`.

**What remains.** A token can still make another store's undo skip keys and name them, by a false record or by deleting a true one. To disbelieve a later import could reverse a count that it had confirmed.

**Tests.** `TestARecordSteersNoUndoBeyondTheKeysOfItsWriter` and `TestAnImportOfGuardedCodesCanBeUndone`.
