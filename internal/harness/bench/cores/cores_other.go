//go:build !linux

package cores

import "errors"

var errUnsupported = errors.New("cores can be assigned only on Linux")

func allowed() (Set, error) { return nil, errUnsupported }

func confine(Set) error { return errUnsupported }
