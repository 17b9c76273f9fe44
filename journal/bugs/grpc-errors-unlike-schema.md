# Two of gRPC's errors were unlike the schema

**Found by** an independent review of the clients. A cart with 200 short lines had only 134 named. A `Set` of 3.5 MB got `RESOURCE_EXHAUSTED`, without `ERR`.

**Causes.** The list was cut to fit the 8 KiB of trailers that clients accept. The large request was refused by the transport, in its own words.

**Fix.** A long list is written more briefly, and names every line. The large request gets `INVALID_ARGUMENT`. A refusal of compression now also has `grpc-accept-encoding`.

**Tests** are in `internal/server/clientapi/errors_test.go`. **Cost:** a list of hundreds of lines with large counts leaves the counts out.
