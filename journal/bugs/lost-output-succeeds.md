# Verbs succeeded though their output was lost

**How it showed.** With standard output on a full disk, `larch token create > larch.token`, `get` and `scan` ended with status 0. The token cannot be shown again.

**Found by.** An independent review of the operator's tools.

**Cause.** Only `export` and `--json` looked at the outcome of a write.

**Fix.** Verbs print through one writer, which remembers its first error, and they fail with that. `dev` and `demo` only report as they go, and are left out.

**Test.** `TestAVerbWhoseOutputIsLostFails`, which failed before.

**Cost.** A verb that has changed something fails if it cannot say so, as it always did with `--json`. **Tried and failed.** Nothing.
