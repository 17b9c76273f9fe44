# Emptied memtables kept a megabyte each, and a cart kept copies of plain values

**Found** by independent reviews of storage and of carts, on nodes of 256 MiB. Values of 900 KB, set one at a time across 300 ranges, took a node to 522 MiB. One cart whose 256 lines named plain values of 1 MiB took it to 376.

**Cause.** After a save each tree kept its buffer for some seconds, and no share counted that. Each line of a cart kept its row's value until the request ended, though only the row's kind mattered.

**Fix.** A range keeps buffers up to three times its part of the share for unsaved changes. It takes a larger spare only once it would fill an eighth of it. A line's shelf drops the value. The peaks were then 214 and 193 MiB.

**Tests.** `TestARangeKeepsNoMoreThanItsShareForItsNextSave` and `TestAShelfKeepsNoCopyOfAPlainValue`.
