# An order that the last release's client had released was sold by the new one

**How it showed.** The release came before the reserve. A refusal for want of every line was forgotten likewise.

**Found by.** An independent review of the fixes.

**Cause.** [Carts' names changed](bug-cart-names-leak-foreign-keys.md), and such answers lie only under the name.

**Fix.** `ReserveCart` first reads the former name, and uses it if it has a record.

**Cost.** A round trip for each named cart of several keys. An old client still does not find a new one's answers: its repeat of a granted cart is `ErrConflict`, and it can be granted a cart that the new one was refused.

**Test.** `TestAReleaseUnderTheLastReleasesNameBarsTheCart`.
