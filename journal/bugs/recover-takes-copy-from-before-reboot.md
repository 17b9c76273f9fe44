# With one replica, `recover --restored` went on from a copy that could not ask its witnesses

**How it showed.** n3 was copied and ran on. Either its machine rebooted since, or the copy started at a new address without `--moved`.
`larch recover --restored` succeeded, and 3 of 8 keys read 100 after a confirmed 40.

**Found by.** An independent review, on real processes.

**Cause.** A [disproof](recover-takes-outdated-copy.md) travels over the peer protocol, in which such a copy takes no part.

**Fix.** Beside an original, the command refuses a copy whose history lacks an incarnation which that original has met. It also refuses a copy that neither runs nor is frozen.
The first rule is only for copies, since an original lacks the incarnation of any copy that has run.

**Test.** The scenario `recover-refuses-unchecked-copy`.

**Cost.** A current copy needs `--lose-later-writes` if an older copy has run before it, since the two cases look alike. At a new address it needs that flag or `--moved`.

**What is left.** `larch status` does not call these copies outdated.

**Since then.** That fix has been deleted, with the tests of its refusals, because [copies are no longer proved current](../the-operators-word.md). With one replica every copy waits for a `larch recover` that admits the loss.
