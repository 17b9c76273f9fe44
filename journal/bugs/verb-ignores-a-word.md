# A verb ignored an empty flag, and the first use of a repeated one

**Found by** an independent review that ran a shop by the manual. `token create --prefix "$STORE"`, with that variable unset, made a token for every key.
An import that was given `--key` and `--count` once for each store set only the last store, and succeeded.

**Cause.** Three verbs each listed the flags that must not be empty, so every other flag took an empty word for none. The parser let the last use of a flag win.

**Fix.** The root of the command line checks every word for every verb (`cmd/larch/words.go`), and the three lists are gone. The default is now to refuse, and a tag names the few
flags and arguments whose emptiness has a meaning. A flag of only spaces is empty too, since `--exec "$COMMAND $OPTIONS"` would otherwise succeed on every batch.

Variables follow the same rule, since `LARCH_PREFIX="$STORE"` is the same mistake. We first meant to refuse every empty one. But the Kubernetes manifest has an empty zone where
the label is missing, `roll.sh` reads an empty `LARCH_CERTS` as none, and the last release's `larch chaos --next-binary` starts nodes with an empty `LARCH_CLUSTER_ID`.
A missing certificate or token opens nothing, so those stay.

**Cost.** A script that passes an empty or repeated flag now fails at once.

**Tests.** `TestNoFlagOfAnyVerbTakesAnEmptyWordUnlessItHasAMeaning`, `TestNoWordIsIgnored` and `TestAnEmptyVariableDropsNoGuard`.
