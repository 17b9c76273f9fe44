# Imports misjudged quotes, headings and typeset apostrophes

**Found by** an independent review of imports.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| With tabs, `"PAN-12""` became a product with its enclosing quotes | A malformed cell is text, and a key was doubted only with exactly one quote | A malformed key is refused if its first quote may enclose all of it | `TestABadlyQuotedKeyIsRefusedBetweenTabs` |
| A description of several lines was refused for stray quotes | Its commas were counted as separators | They are punctuation if space follows each of them, and none of the row's own | `TestProseOfSeveralLinesIsOneCell` |
| Stray quotes swallowed a row whose count was `.00` or `n/a` | Only a number made a line a row | So does any cell without letters, a placeholder or a spreadsheet's error | `TestStrayQuotesSwallowNoRowWithAnOddCount` |
| `’00417` became a product | Only the ASCII apostrophe was doubted | Typeset ones are too | `TestATypesetApostropheMayBeAGuard` |
| A first line `Art.-Nr.;417`, `Item #,417` or `Inventory;2027` became a product | Those names were unknown | Any name that ends in a word for "number" is doubted, and the names of a stock-take | `TestAFirstLineThatMayBeAHeadingIsNoProduct` |

The fuzzer had asserted nothing of rows that package csv refuses. It now holds them to a grammar of their own.

**Cost and limits.** Two stray quotes swallow a row that has a space after each separator, when the row above has none: that file is byte for byte a sound description. A swallowed row whose count is a word, such as `many`, is missed too. Headings are still known by their words, so one in another language passes for a row.
