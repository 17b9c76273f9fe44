//go:build !linux

package main

import "errors"

// Run is called by kong.
func (*nodeVerb) Run() error { return errors.New("a node needs Linux") }
