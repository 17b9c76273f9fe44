package node

import (
	"syscall"

	"github.com/larchkv/larch/internal/resp"
	"github.com/larchkv/larch/internal/transport"
)

// maxHTTPConnections is ample for probes, scrapers and people.
const maxHTTPConnections = 256

// connectionLimits is how many connections each door may have.
type connectionLimits struct {
	port        transport.Limits
	redis, http int
}

// limitConnections lowers the doors' limits where file descriptors are few. A
// flood must leave some for the store, which stops the node if it cannot open a file.
func limitConnections() connectionLimits {
	files := syscall.Rlimit{Cur: 1 << 10}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	sixteenth := int(min(files.Cur, 1<<20)/16) + 1
	return connectionLimits{
		port: transport.Limits{
			Strangers: min(transport.DefaultLimits.Strangers, sixteenth),
			Clients:   min(transport.DefaultLimits.Clients, 4*sixteenth),
		},
		redis: min(resp.DefaultMaxConnections, 5*sixteenth),
		http:  min(maxHTTPConnections, sixteenth),
	}
}
