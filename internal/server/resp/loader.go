package resp

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

const (
	// A pipeline with loaderParts unanswered, or with loaderBytes claimed for them, is deeper than any but a bulk load
	// makes. Both are needed, since a connection with large values is read no further long before it has that many parts.
	loaderParts = maxPendingParts / 4
	loaderBytes = maxPendingBytes / 4
	// loaderLasts is how long a connection remains a loader after its pipeline was that deep.
	loaderLasts = time.Second
	// maxLoaders may be at work on a node. If there are more, all are refused under overload, like any other client.
	maxLoaders = 4
)

// loader tells a connection that pipes in a file from one that serves shoppers. The first takes all
// that a node can give, and would rather be slowed than refused, since it seldom looks at its replies.
type loader struct {
	deepAt  time.Time
	counted bool               // it is a loader, and has commands unanswered
	waits   bool               // what waitsOnOverload last said
	sent    [command.Owed]bool // by rank: whether the connection has had such a command
}

// shops reports whether the connection has mixed reserves, endings and other commands, as a service for shoppers does.
// It is then no loader, however deep its pipeline: a commit that waited behind that could come after its cart's expiry.
func (l *loader) shops() bool {
	return l.sent[command.Ordinary] && l.sent[command.Reserving] && l.sent[command.Ending]
}

// waitsOnOverload reports whether a connection's calls should wait out an overload, given how many parts it has
// unanswered and how many bytes it has claimed for them.
func (l *loader) waitsOnOverload(loaders *atomic.Int32, parts, bytes int) bool {
	if parts >= loaderParts || bytes >= loaderBytes {
		l.deepAt = time.Now()
	}
	l.count(loaders, parts > 0 && !l.shops() && !l.deepAt.IsZero() && time.Since(l.deepAt) < loaderLasts)
	l.waits = l.counted && loaders.Load() <= maxLoaders
	return l.waits
}

func (l *loader) count(loaders *atomic.Int32, counted bool) {
	if counted && !l.counted {
		loaders.Add(1)
	} else if l.counted && !counted {
		loaders.Add(-1)
	}
	l.counted = counted
}
