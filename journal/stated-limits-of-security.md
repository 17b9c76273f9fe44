# Four stated limits of security are no wrong answers

A review of the promises listed these as gaps. [The manual](../docs/security.md#what-this-does-not-protect-against) states them.

| What | What became of it |
|---|---|
| A command that is running at a revocation may finish | It began before `token revoke` returned, so it may be ordered before it. No command that begins later is accepted. |
| A certificate cannot be revoked singly | Nothing promises or answers that it is. It would be a new feature. |
| Disks and backups are not encrypted | Likewise. |
| A cluster that is made from copies keeps the original's tokens | It has the tokens as it has the counts. `token revoke` speaks only for the cluster that it is sent to. |
