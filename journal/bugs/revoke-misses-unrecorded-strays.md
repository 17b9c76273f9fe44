# A revocation succeeded though an old recovery had given up nodes without a record

**Found by** the author of the record of given-up nodes. A `larch recover` of format 9 or earlier wrote none, so such nodes could go on accepting a token whose `revoke` had succeeded.

**Cause.** No record was taken for no nodes.

**Fix.** A recovery or a restore now leaves a record that all strays are known, if that was true before it. A directory of a later generation without that record has unknown strays, and `revoke` fails
until the operator gives `--wiped`, which writes the record.

We looked for a sign that would spare the clusters which a release of format 10 or 11 had recovered or restored. A node's `Gone` flag is cleared by its successor, and a record of one recovery says nothing of an earlier one.

**Cost.** Each of those clusters needs one `--wiped`. Its token is revoked all the same.

**Test.** `TestARecoveryThatRecordedNoStraysIsNotTakenToHaveNone`.
