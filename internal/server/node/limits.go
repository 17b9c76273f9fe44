package node

import (
	"fmt"
	"syscall"

	"github.com/larchkv/larch/internal/network/transport"
	"github.com/larchkv/larch/internal/server/resp"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// The store stops the node if it cannot open a file. So file descriptors are shared
// out at the start, and clients get only those that nothing else can come to need.
const (
	minOpenFiles = 1024
	// logFiles is for a log of twice its budget, at which it stops growing, and its spare segments.
	logFiles = 280
	// otherFiles is for snapshots on their way in, Pebble's flushes and compactions, the listeners and the runtime.
	otherFiles = 64

	// The rest is shared in thirty-seconds. Seven are left for other nodes, each of which may take six descriptors.
	tablesParts, redisParts, grpcParts, spareParts, strangersParts, httpParts = 8, 7, 6, 1, 2, 1

	// maxHTTPConnections is ample for probes, scrapers and people.
	maxHTTPConnections = 256

	// A connection takes memory before it has claimed any: goroutines, buffers, and its
	// allowance from the budget. A node has one for so many bytes of its memory.
	bytesPerRedisConnection = 384 << 10
	bytesPerGRPCConnection  = 768 << 10
	bytesPerStranger        = 512 << 10

	// answerShare divides the memory into the most that one Redis answer may take.
	answerShare = 8
)

// limits is how many files and connections each part of a node may have.
type limits struct {
	tables      int // the state's files
	port        transport.Limits
	redis, http int
}

// openFileLimit returns the process's limit, which Go has already raised as far as it may.
func openFileLimit() int {
	files := syscall.Rlimit{Cur: minOpenFiles}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return int(min(files.Cur, 1<<20))
}

func shareOut(openFiles int, memoryBytes int64) (limits, error) {
	if openFiles < minOpenFiles {
		return limits{}, fmt.Errorf("this process may open only %d files, and a node needs at least %d: "+
			"raise the limit to 65536, with ulimit -n, LimitNOFILE or docker run --ulimit nofile", openFiles, minOpenFiles)
	}
	part := (openFiles - logFiles - otherFiles) / 32
	return limits{
		tables: tablesParts*part - datadir.BallastInodes,
		port: transport.Limits{
			Strangers: min(strangersParts*part, int(memoryBytes/bytesPerStranger), transport.DefaultLimits.Strangers),
			Clients:   min(grpcParts*part, int(memoryBytes/bytesPerGRPCConnection), transport.DefaultLimits.Clients),
			Spare:     min(spareParts*part, transport.DefaultLimits.Spare),
		},
		redis: min(redisParts*part, int(memoryBytes/bytesPerRedisConnection), resp.DefaultMaxConnections),
		http:  min(httpParts*part, maxHTTPConnections),
	}, nil
}

func maxAnswerBytes(memoryBytes int64) int {
	return int(min(memoryBytes/answerShare, resp.DefaultMaxAnswerBytes))
}
