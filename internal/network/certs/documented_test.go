package certs

import (
	"testing"
	"time"
)

// The tests of each bound go by its constant. This holds the constants to internal/server/README.md.
func TestTheBoundsAreAsDocumented(t *testing.T) {
	for bound, holds := range map[string]bool{
		"16 records a minute may bring no data":             maxEmptyRecords == 16 && emptyPeriod == time.Minute,
		"each has 512 bytes at most":                        maxEmptyRecordBytes == 512,
		"a handshake is computed for every four processors": processorsPerHandshake == 4,
	} {
		if !holds {
			t.Error("it is no longer so that", bound)
		}
	}
}
