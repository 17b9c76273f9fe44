# A gRPC error that quoted a long binary key lost its code

**Found by** an independent review of the protocols. The trailers took 10,031 bytes, and many clients accept 8,192.

**Cause.** Only refusals were shortened, and not errors of the request.

**Fix.** A reason of over 1,600 bytes loses its middle, which is where it quotes its caller.

**Test.** `TestAnErrorThatQuotesALongKeyKeepsItsCodeWithinTheUsualSizeOfTrailers`.
