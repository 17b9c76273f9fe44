package main

import (
	"errors"
	"strings"
)

// statusError is a failure that scripts can tell from others by the exit status.
type statusError struct {
	status int
	error
}

func exitStatus(failure error) int {
	if e, ok := errors.AsType[statusError](failure); ok {
		return e.status
	}
	return 1
}

// withoutProgramName returns an error's text without the name that the client puts before its own errors, wherever
// those have been wrapped.
func withoutProgramName(failure error) string {
	return strings.ReplaceAll(strings.TrimPrefix(failure.Error(), "larch: "), ": larch: ", ": ")
}
