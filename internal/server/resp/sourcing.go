package resp

import (
	"cmp"

	"github.com/larchkv/larch/internal/base/command"
)

const sourceUsage = "cart version ttl_ms [" + command.SourceLineUsage + "] ..."

func parseSource(t *task, args []string) error {
	version, badVersion := integer(args[1], "the version")
	ttl, badTTL := integer(args[2], "the ttl")
	encoded := make([]byte, 0, command.UsualSourceBytes) // on the stack
	badLines := command.ParseSourceLines(args[3:], integer, func(l command.SourceLine) {
		encoded = command.AppendSourceLines(encoded, l)
	})
	t.add(args[0], command.Command{Op: command.CartSource, N: version, M: ttl, Value: string(encoded)})
	return cmp.Or(badVersion, badTTL, badLines)
}

// allocationBytes is the memory for the longest reply to a CartSource, which has a quantity of every key that it names.
func allocationBytes(c *command.Command) (bytes int) {
	for _, key := range c.NamedKeys() {
		bytes += len(key) + len("*2\r\n$1024\r\n\r\n:9223372036854775807\r\n")
	}
	return bytes
}

func renderAllocation(b []byte, t *task) []byte {
	return appendLines(b, t.parts[0].result.Allocation())
}
