package resp

import "sync/atomic"

const (
	// loaderParts is a pipeline deeper than any but a bulk load makes.
	loaderParts = 1024
	// maxLoaders may be at work on a node. Any more are a crowd, which must be refused like any other.
	maxLoaders = 4
)

// loader tells a connection that pipes in a file from one that serves shoppers. The first takes all
// that a node can give, and would rather be slowed than refused, since it seldom looks at its replies.
type loader struct{ counted bool }

// patient reports whether the calls of a connection with so many parts unanswered should wait out an overload.
func (l *loader) patient(loaders *atomic.Int32, parts int) bool {
	if parts == 0 {
		l.leave(loaders)
	} else if parts >= loaderParts && !l.counted {
		l.counted = true
		loaders.Add(1)
	}
	return l.counted && loaders.Load() <= maxLoaders
}

func (l *loader) leave(loaders *atomic.Int32) {
	if l.counted {
		l.counted = false
		loaders.Add(-1)
	}
}
