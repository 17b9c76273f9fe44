# The upgrade from format 8 changes an id window, and leaves carts as single holds (open)

**Found by.** An independent review of the promises.

| How it shows | Cause | Why it stays |
|---|---|---|
| A chosen id window of ten minutes becomes a day, which takes 144 times the disk for ids. | Format 8 stores a chosen ten minutes just as it does its default. | The two folders are the same. To keep ten minutes for both would count a repeat twice where the last release promised a day. `larch config set` shortens the window. |
| `CommitCart` and `ReleaseCart` cannot end a cart from before the upgrade. | Such a cart is single holds, with no record. | Single holds cannot be ended whole: one may expire, or be sold by another caller, between two lines. Both calls say `ErrInvalid`, and name the calls that end them. |

**Tried.** Nothing was built.

**Tests.** `TestAChosenWindowOfTenMinutesIsKept` is expected to fail. The test of the second row went with `CommitCart` and `ReleaseCart`, which the Go client no longer has.
