package names

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestASilentNameServerDelaysALookupOnlyBriefly(t *testing.T) {
	type server struct {
		takes time.Duration
		host  string // or nothing, if it does not know the name
	}
	silent := server{takes: time.Hour}
	for name, c := range map[string]struct {
		servers [maxServers]server
		host    string
		takes   time.Duration
	}{
		"all answer":             {[...]server{{0, "a"}, {0, "b"}, {0, "c"}}, "a", 0},
		"one is silent":          {[...]server{silent, {0, "b"}, {0, "c"}}, "b", hedgeDelay},
		"two are silent":         {[...]server{silent, silent, {0, "c"}}, "c", 2 * hedgeDelay},
		"the name is gone":       {[...]server{silent, {}, {}}, "", hedgeDelay + denialDelay},
		"only a slow one has it": {[...]server{{denialDelay, "a"}, {}, {}}, "a", denialDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got := hedge(t.Context(), func(ctx context.Context, skipped int) answer {
				s := c.servers[skipped]
				select {
				case <-time.After(s.takes):
				case <-ctx.Done():
				}
				if s.host == "" {
					return answer{hosts: []string{""}, err: &net.DNSError{IsNotFound: true}}
				}
				return answer{hosts: []string{s.host}}
			})
			if took := time.Since(began); got.hosts[0] != c.host || (got.err == nil) != (c.host != "") || took != c.takes {
				t.Errorf("%s: it gave %q and %v after %v", name, got.hosts, got.err, took)
			}
		})
	}
}

func TestAResolverSkipsTheSameServersInEveryQuery(t *testing.T) {
	var dialled []string
	dial := skipping(1, func(_ context.Context, _, server string) (net.Conn, error) {
		dialled = append(dialled, server)
		return nil, nil
	})
	for _, server := range []string{"first", "first", "second", "first", "second"} {
		dial(t.Context(), "udp", server)
	}
	if !slices.Equal(dialled, []string{"second", "second"}) {
		t.Errorf("it dialled %q", dialled)
	}
}

func TestADialGoesOnToTheNextHostOfAName(t *testing.T) {
	refused := errors.New("refused")
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
		switch addr {
		case "silent:1":
			<-ctx.Done()
			return nil, ctx.Err()
		case "live:1":
			conn, _ := net.Pipe()
			return conn, nil
		}
		return nil, refused
	}
	for _, c := range []struct {
		hosts []string
		takes time.Duration
		err   error
	}{
		{[]string{"live", "silent"}, 0, nil},
		{[]string{"closed", "silent", "live"}, nextHostDelay, nil},
		{[]string{"closed", "silent"}, time.Minute, refused},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			if _, err := dialFirst(ctx, c.hosts, "1", dial); err != c.err || time.Since(began) != c.takes {
				t.Errorf("%v gave %v after %v", c.hosts, err, time.Since(began))
			}
		})
	}
}
