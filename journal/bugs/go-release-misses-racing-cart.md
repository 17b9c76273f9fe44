# `ReleaseCart` succeeded while a racing cart under its hold stayed held

**How it showed.** Once, among concurrent reserves of one hold with different lines.

**Found by.** An independent review of the clients.

**Cause.** By reading: a release that found a cart on any of its keys barred the hold on none of the others. A second cart could then take those.

**Fix.** The release bars the hold on every key that has not heard of it, after it has released the cart that it found.

**Cost.** A write for each such key.

**Test.** `TestAReleaseBarsEveryKeyThoughItFindsACartOnSome`.
