package seeds

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var errDead = errors.New("dead")

// ask answers for an address that is a cluster's id, which "~" delays, or else is dead or silent.
func ask(ctx context.Context, addr string) (uint64, error) {
	switch id, slow := strings.CutPrefix(addr, "~"); {
	case addr == "dead":
		return 0, errDead
	case addr == "silent":
		<-ctx.Done()
		return 0, ctx.Err()
	case slow:
		time.Sleep(grace / 2)
		fallthrough
	default:
		return ParseCluster(id)
	}
}

func TestFind(t *testing.T) {
	for _, c := range []struct {
		addrs         string
		wanted, found uint64
		err           error
		takes         time.Duration
	}{
		{"a a dead", 0, 0xa, nil, 0},
		{"a silent", 0, 0xa, nil, grace},
		{"b ~a silent", 0, 0, ErrOtherCluster, grace / 2},
		{"dead dead", 0, 0, errDead, 0},
		{"b ~a silent", 0xa, 0xa, nil, grace / 2},
		{"b c", 0xa, 0, ErrOtherCluster, 0},
		{"b dead", 0xa, 0, errDead, 0}, // the right cluster may yet come back
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			seed, err := Find(t.Context(), strings.Fields(c.addrs), c.wanted, ask)
			if seed.Cluster != c.found || !errors.Is(err, c.err) || time.Since(began) != c.takes {
				t.Errorf("%+v: got %+v and %v after %v", c, seed, err, time.Since(began))
			}
		})
	}
}
