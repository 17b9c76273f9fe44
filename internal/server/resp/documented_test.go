package resp

import "testing"

// The tests of each bound go by its constant. This holds the constants to internal/server/README.md.
func TestTheBoundsAreAsDocumented(t *testing.T) {
	for bound, holds := range map[string]bool{
		"a command has 4 MiB and 16,384 arguments": maxCommandBytes == 4<<20 && maxArguments == 16_384,
		"a stranger's has 4 KiB":                   maxGreetingBytes == 4<<10,
		"a stranger may leave 8 KiB unread":        allowanceBytes == 8<<10,
	} {
		if !holds {
			t.Error("it is no longer so that", bound)
		}
	}
}
