// Package adminpb is the schema of the admin service, the code generated from it, and the few
// limits and encodings on which the service (package admin) and its client (adminclient) must agree.
package adminpb

//go:generate go tool -modfile=../../../tools/go.mod buf generate
