// Package adminpb is the schema of the admin service and the code generated from it.
package adminpb

//go:generate go tool -modfile=../../../../tools/go.mod buf generate
