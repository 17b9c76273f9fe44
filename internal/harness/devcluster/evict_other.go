//go:build !linux

package devcluster

import (
	"errors"
	"os"
)

func evict(*os.File) error { return errors.New("only Linux can be made to forget a file's pages") }
