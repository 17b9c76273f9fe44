package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"time"
)

// This file has each stretch say how far apart the nodes' wall clocks were. The changes cannot: a leader whose wall
// clock is ahead labels them just as one does whose cluster time is behind. See cutoff.go for its use.
//
// The stretches of a cluster of format 9 may have no such measurement. See format9.go for what a restore does then.

// skewFrame begins a frame of eight bytes that zstd skips, so that a batch reads the same with or without it.
var skewFrame = []byte{0x51, 0x2a, 0x4d, 0x18, 8, 0, 0, 0}

func appendSkew(b []byte, skew time.Duration) []byte {
	return binary.LittleEndian.AppendUint64(append(b, skewFrame...), uint64(skew))
}

// skewBefore returns the skew with which a stretch's last batch begins.
func skewBefore(batch []byte) time.Duration {
	if rest, found := bytes.CutPrefix(batch, skewFrame); found && len(rest) >= 8 {
		return time.Duration(binary.LittleEndian.Uint64(rest))
	}
	return 0
}

// A skewMeter measures on a goroutine of its own, so that a frozen node does not hold up the history.
type skewMeter struct {
	tried chan struct{} // is closed after the first measurement, even if that has failed

	mu            sync.Mutex
	latest, worst time.Duration
}

// startSkewMeter returns a meter that runs until ctx ends.
func startSkewMeter(ctx context.Context, measure func(context.Context) (time.Duration, error)) *skewMeter {
	m := &skewMeter{tried: make(chan struct{})}
	go func() {
		m.note(measure(ctx))
		close(m.tried)
		for sleep(ctx, stretchLength) == nil {
			m.note(measure(ctx))
		}
	}()
	return m
}

// note lets the latest measurement stand while the cluster does not answer.
func (m *skewMeter) note(skew time.Duration, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil {
		m.latest = skew
	}
	m.worst = max(m.worst, m.latest)
}

// take returns the worst skew since it was last called.
func (m *skewMeter) take() (worst time.Duration) {
	<-m.tried
	m.mu.Lock()
	defer m.mu.Unlock()
	worst, m.worst = m.worst, m.latest
	return worst
}
