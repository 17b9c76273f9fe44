package reactor

import "testing"

// The tests of each bound go by its constant. This holds the constants to internal/server/README.md.
func TestTheBoundsAreAsDocumented(t *testing.T) {
	for bound, holds := range map[string]bool{
		"a turn reads 64 KiB":                             readBytes == 64<<10,
		"it reads 256 records of TLS":                     maxReads == 256,
		"32 long turns are ahead of Raft, and 128 others": maxLongTurns == 32 && maxTurns == 128,
	} {
		if !holds {
			t.Error("it is no longer so that", bound)
		}
	}
}
