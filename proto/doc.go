// Package larchpb is Larch's gRPC schema and the code generated from it.
//
// After changing a .proto file, run "go generate ./proto". That needs nothing
// but Go: the compiler is pinned in tools/go.mod.
package larchpb

//go:generate go tool -modfile=../tools/go.mod buf generate
