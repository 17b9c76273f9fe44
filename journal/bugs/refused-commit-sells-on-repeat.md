# A refused commit sold on its repeat

**How it showed.** A commit overtook its reserve and got `MISMATCH`. Its repeat sold five units.

**Found by.** An independent review of retail work.

**Cause.** The refusal was not recorded.

**Fix.** From format 10 a sale that comes too early leaves a receipt, also after `NOHOLD`. Spending the version instead would have refused the reserve.

**Cost.** That sale then needs a higher version. [A Go `Cart` is excepted](go-cart-unsellable-after-early-commit.md).

**Test.** `TestASaleThatCameTooEarlyStaysRefusedWhileItsCartLives`.
