//go:build !linux

package state

import "errors"

func readCached(uintptr, []byte, int64) (whole bool, err error) { return false, errors.ErrUnsupported }
