# The manual and some messages misled a shop that followed them

**Found by** an independent review that ran a shop by the manual. No count was wrong.

| What misled | Now |
|---|---|
| The README's rule matched none of its keys. The recipes left out refused orders in `CART.LIST`, the commit after the last part, `CONFLICT`, and what sourcing does to a line or beside an edit. A checkout got a token that may set counts. | The pages say what happens, and their examples fit each other. |
| `status` printed the obstacle of a range that its node no longer led, and counted the directory among more ranges than there are. | It prints an obstacle only while a range is rearranging, and no more ranges than it has shown. |
| `NOHOLD`, `CONFLICT` and a transfer's null status invited a second sale. A star in a token's prefix passed without a word. | Each says what it means. |
| With the history off, the feed's advice was to start a new feed. | `feed follow`, `feed read` and `stock history` say that it is off, if their token may ask. |
| A restore that was refused for its certificate warned of frozen nodes. | It does not. `TestARestoreThatIsForbiddenWarnsOfNoFrozenNodes` |
| The console's hottest keys had the starts of listings and feeds. | Those keep their share of the rate, and are not shown. `TestTheStartOfAListingIsNotShownAsAKey` |
| An export took its file from the owner, and narrowed its mode. | It keeps both. `TestAnExportKeepsTheOldFilesOwnerAndMode` |
| Some errors said `larch:` twice. | Once. |
