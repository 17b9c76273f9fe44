package main

import "errors"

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
