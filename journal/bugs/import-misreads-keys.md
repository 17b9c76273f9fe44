# An import took spoiled keys for new products

**Found by** an independent review of imports.

**How it showed.** These were imported without a word: UTF-8 that had been opened in any code page but Windows-1252, as `K√§se` on a Mac; dates such as `2-set`, `02.фев` and `1/2/2003`;
and `Grand Total (2 items)`, `TRAILER`, `4.006381333931E12`, `Err:502` and `#NOM?`. A store named `SoMa` was refused as a total.

**Cause.** Each test knew only the forms of the files that had first shown its kind.

**Fix.** A key is refused if, saved in any of fifteen code pages, it would be likely text in UTF-8. Dates are known by their shapes and by the months of more languages, and errors by their shape in any language.
A capital within a total must begin another word for one.

**What would not do.** To be valid UTF-8 is enough only in Windows-1252. Elsewhere `PÓŁKA`, `тапчан` and `猫` are valid too, so the test also asks what the UTF-8 would say.

**Tests.** `keys_test.go`, which has sound keys too.

**Cost.** More real keys need `--exact-keys`, such as `set-02` or `12/5/2003`, also in an export of the last release, which did not escape them. A key beyond ASCII is tried in each code page.

**What no rule can find.** One shop has a shelf `01/02/03`. Another has the code `1-2-3`, of which its spreadsheet makes `01/02/03`. Each imports the same bytes into an empty cluster, and only the second should be refused.
The same holds for dropped zeros. We take such keys, and a dry run counts them as new. So too for a month in a language that is not listed.

**The second fix.** We listed the months of some forty languages, so that `2-pro` was refused, except under an export's header: the last release exported such keys as they are. But no list can be right for every shop, since two histories give the same bytes and need different answers:

1. A shop adds a product `pro-45`. The row `pro-45;5` must be imported.
2. It adds `12-45`, which a spreadsheet with Croatian months saves as `pro-45`. The same row must be refused.

**The last fix.** The import [is told](../import-is-told-or-refuses.md) which history it is in: it creates no key without `--create`. The other languages' months, fourteen of the
code pages, and the look-up of the codes that a date might have been are deleted. In a cluster with no stock, or with `--create`, such a key is taken as written.
`TestADamagedCodeOrATitleBecomesNoKey` has the forms that the deleted rules knew.
