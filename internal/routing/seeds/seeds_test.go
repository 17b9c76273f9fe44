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

// ask answers for an address that begins with a cluster's id, which "~" delays and "~~" delays for longer than the grace, or else is dead,
// silent or new. A dot and a number tell such addresses apart. Cluster c has its other nodes at dead.c and silent.c.
func ask(ctx context.Context, addr string) (Seed, error) {
	addr, _, _ = strings.Cut(addr, ".")
	var delay time.Duration
	switch {
	case addr == "dead":
		return Seed{}, errDead
	case addr == "new":
		return Seed{New: true}, nil
	case addr == "silent":
		delay = time.Hour
	case strings.HasPrefix(addr, "~~"):
		delay = 2 * grace
	case strings.HasPrefix(addr, "~"):
		delay = grace / 2
	}
	select {
	case <-time.After(delay):
	case <-ctx.Done():
		return Seed{}, ctx.Err()
	}
	name := strings.TrimLeft(addr, "~")
	id, err := ParseCluster(name)
	return Seed{Cluster: id, Nodes: []string{"dead." + name, "silent." + name}}, err
}

func TestFind(t *testing.T) {
	for _, c := range []struct {
		addrs         string
		wanted, found uint64
		err           error
		takes         time.Duration
	}{
		{"a.1 a.2 dead", 0, 0xa, nil, 0},
		{"a.1 a.2 silent", 0, 0xa, nil, grace},
		{"b ~a silent", 0, 0, ErrOtherCluster, grace / 2},
		{"b ~~a.1 ~~a.2", 0, 0, ErrOtherCluster, 2 * grace},
		{"a dead.a silent.a", 0, 0xa, nil, patience}, // a lone survivor
		{"a dead.a dead", 0, 0xa, nil, 0},
		{"a new.1 new.2", 0, 0xa, nil, 0},
		{"dead.1 dead.2", 0, 0, errDead, 0},
		{"b ~a silent", 0xa, 0xa, nil, grace / 2},
		{"a dead silent", 0xa, 0xa, nil, 0},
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

func TestAStrangerIsNotBelievedHoweverLongTheRightSeedsAreAway(t *testing.T) {
	for _, addrs := range []string{"b silent.a", "b dead.a", "b dead.a silent.a", "b b dead.a", "b.1 b.2 dead.a silent.a", "b new dead.a"} {
		synctest.Test(t, func(t *testing.T) {
			if seed, err := Find(t.Context(), strings.Fields(addrs), 0, ask); seed.Cluster != 0 || err == nil || errors.Is(err, ErrOtherCluster) {
				t.Errorf("%s: got %+v and %v", addrs, seed, err)
			}
		})
	}
}

func TestEveryHostOfANameIsASeed(t *testing.T) {
	defer func(real func(context.Context, string) ([]string, error)) { LookupHost = real }(LookupHost)
	for _, c := range []struct {
		hosts string
		found uint64
		err   error
	}{
		{"b a.1 a.2", 0, ErrOtherCluster},
		{"silent a.1 a.2", 0xa, nil},
		{"a dead", 0xa, nil},          // one machine, which listens on one of its addresses
		{"a.1 a.2 ::1 ::2", 0xa, nil}, // the same two machines
	} {
		synctest.Test(t, func(t *testing.T) {
			hosts := strings.Fields(c.hosts)
			LookupHost = func(context.Context, string) ([]string, error) { return hosts, nil }
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			seed, err := Find(ctx, []string{"all:7400"}, 0, func(ctx context.Context, addr string) (Seed, error) {
				_, dialled := Split(addr)
				return ask(ctx, strings.Replace(strings.TrimSuffix(dialled, ":7400"), "all", hosts[0], 1))
			})
			if given, _ := Split(seed.Addr); seed.Cluster != c.found || !errors.Is(err, c.err) || err == nil && given != "all:7400" {
				t.Errorf("%s: found %+v, %v", c.hosts, seed, err)
			}
		})
	}
}
