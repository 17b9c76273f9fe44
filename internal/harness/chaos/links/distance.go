package links

import (
	"bytes"
	"context"
	"io"
	"time"
)

// maxChunksInFlight bounds what a delayed connection holds, as TCP's window would. The sender then waits.
const maxChunksInFlight = 512

// delayLine is a reader that yields another's bytes, and its end, a fixed time after they came. Unlike an Impairment's
// delay, that does not narrow the link.
type delayLine struct {
	ctx      context.Context
	inFlight chan chunk
	arrived  chunk // what is left of the latest
}

type chunk struct {
	data []byte
	err  error // follows the data
	due  time.Time
}

// delayed returns from, so much later. It reads ahead until from fails or ctx ends.
func (n *Network) delayed(ctx context.Context, from io.Reader, delay time.Duration) io.Reader {
	if delay == 0 {
		return from
	}
	line := &delayLine{ctx: ctx, inFlight: make(chan chunk, maxChunksInFlight)}
	n.running.Go(func() {
		buffer := make([]byte, chunkBytes)
		for next := (chunk{}); next.err == nil; {
			size, err := from.Read(buffer)
			next = chunk{data: bytes.Clone(buffer[:size]), err: err, due: time.Now().Add(delay)}
			select {
			case line.inFlight <- next:
			case <-ctx.Done():
				return
			}
		}
	})
	return line
}

// Read implements io.Reader.
func (l *delayLine) Read(b []byte) (int, error) {
	for len(l.arrived.data) == 0 {
		if l.arrived.err != nil {
			return 0, l.arrived.err
		}
		select {
		case l.arrived = <-l.inFlight:
			time.Sleep(time.Until(l.arrived.due))
		case <-l.ctx.Done():
			return 0, l.ctx.Err()
		}
	}
	size := copy(b, l.arrived.data)
	l.arrived.data = l.arrived.data[size:]
	return size, nil
}
