# In an outage, the TypeScript package took its program's whole event loop

**Found by** an independent review, which saw the loop 99% busy at a few calls a second.

**Cause.** Each attempt called node-redis's `createClient`, which builds a class of all Redis's commands unless its options equal the last call's.

**Fix.** One client is made, and never connected. Each connection is a `duplicate` of it, which shares its class.

**Test.** "A new connection builds no class of the library's", in `javascript.test.mjs`.
