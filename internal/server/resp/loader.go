package resp

import (
	"sync/atomic"
	"time"
)

const (
	// loaderParts is a pipeline deeper than any but a bulk load makes.
	loaderParts = 1024
	// loaderLasts is how long a connection remains a loader after its pipeline was that deep.
	loaderLasts = time.Second
	// maxLoaders may be at work on a node. If there are more, all are refused under overload, like any other client.
	maxLoaders = 4
)

// loader tells a connection that pipes in a file from one that serves shoppers. The first takes all
// that a node can give, and would rather be slowed than refused, since it seldom looks at its replies.
type loader struct {
	deepAt  time.Time
	counted bool // it is a loader, and has commands unanswered
}

// waitsOnOverload reports whether the calls of a connection with so many parts unanswered should wait out an overload.
func (l *loader) waitsOnOverload(loaders *atomic.Int32, parts int) bool {
	if parts >= loaderParts {
		l.deepAt = time.Now()
	}
	l.count(loaders, parts > 0 && !l.deepAt.IsZero() && time.Since(l.deepAt) < loaderLasts)
	return l.counted && loaders.Load() <= maxLoaders
}

func (l *loader) count(loaders *atomic.Int32, counted bool) {
	if counted && !l.counted {
		loaders.Add(1)
	} else if l.counted && !counted {
		loaders.Add(-1)
	}
	l.counted = counted
}
