package rebalancer

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// leastVerifyGap keeps a node with very many small ranges nearly idle.
const leastVerifyGap = time.Second

// verifier has the ranges led here compare their checksums, in turn. The host
// does the rest: it reports a replica that differs, and sets it aside as Lost.
type verifier struct {
	*Rebalancer
	last    keyspace.RangeID
	lastAt  time.Duration
	bytes   float64 // of the last
	running bool
}

func (v *verifier) round(led []*ledRange) {
	if v.cfg.VerifyPeriod == 0 || v.cfg.VerifyBytesPerSec == 0 || v.running {
		return
	}
	if v.last == 0 {
		// A node that always began at its first range, and restarted often, would never reach its last.
		v.last, v.lastAt = led[v.cfg.Runtime.Random()%uint64(len(led))].ID, v.now()
	}
	paced := seconds(v.bytes / float64(v.cfg.VerifyBytesPerSec))
	if v.now()-v.lastAt < max(paced, v.cfg.VerifyPeriod/time.Duration(len(led)), leastVerifyGap) {
		return
	}
	i, _ := slices.BinarySearchFunc(led, v.last+1, func(w *ledRange, id keyspace.RangeID) int { return cmp.Compare(w.ID, id) })
	w := led[i%len(led)]
	v.last = w.ID
	if w.busy() || !v.view.Sound(&w.Range) {
		return
	}
	v.running, v.bytes = true, w.bytes()
	v.cfg.Host.Verify(w.ID, false, func(host.Verdict, error) {
		v.post(func() { v.running, v.lastAt = false, v.now() })
	})
}
