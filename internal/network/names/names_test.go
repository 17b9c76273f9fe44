package names

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// server is a name server that takes some time to answer.
type server struct {
	takes time.Duration
	hosts []string // or none, if it does not know the name
}

func knows(takes time.Duration, hosts ...string) server { return server{takes, hosts} }

var silent = server{takes: time.Hour}

type servers [maxServers]server

func (all servers) ask(ctx context.Context, skipped int) ([]string, error) {
	select {
	case <-time.After(all[skipped].takes):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if all[skipped].hosts == nil {
		return nil, &net.DNSError{IsNotFound: true}
	}
	return all[skipped].hosts, nil
}

func TestASilentNameServerDelaysALookupOnlyBriefly(t *testing.T) {
	for name, c := range map[string]struct {
		servers servers
		host    string
		takes   time.Duration
	}{
		"all answer":             {servers{knows(0, "a"), knows(0, "b"), knows(0, "c")}, "a", 0},
		"one is silent":          {servers{silent, knows(0, "b"), knows(0, "c")}, "b", hedgeDelay + contradictionDelay},
		"two are silent":         {servers{silent, silent, knows(0, "c")}, "c", 2*hedgeDelay + contradictionDelay},
		"the name is gone":       {servers{silent}, "", hedgeDelay + contradictionDelay},
		"only a slow one has it": {servers{knows(contradictionDelay, "a")}, "a", contradictionDelay},
		"a slow one differs":     {servers{knows(contradictionDelay, "a"), knows(0, "b")}, "a", contradictionDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got := bestOf(hedge(t.Context(), c.servers.ask))
			took := time.Since(began)
			if strings.Join(got.hosts, "") != c.host || (got.err == nil) != (c.host != "") || took != c.takes {
				t.Errorf("%s: it gave %q and %v after %v", name, got.hosts, got.err, took)
			}
		})
	}
}

func TestADialTakesTheFirstHostThatAccepts(t *testing.T) {
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
		switch addr {
		case "silent:1":
			<-ctx.Done()
			return nil, ctx.Err()
		case "live:1":
			conn, _ := net.Pipe()
			return conn, nil
		}
		return nil, errors.New("refused")
	}
	const slow = 3 * time.Second
	for name, c := range map[string]struct {
		servers  servers
		connects bool
		takes    time.Duration
	}{
		"a slow lookup is made once": {servers{knows(slow, "live"), silent, silent}, true, slow},
		"a host is silent":           {servers{knows(0, "closed", "silent", "live")}, true, nextHostDelay},
		"no host accepts":            {servers{knows(0, "closed", "silent")}, false, time.Minute},
		"a server is silent":         {servers{silent, knows(0, "live")}, true, hedgeDelay},
		"a later server differs":     {servers{knows(slow, "live"), knows(0, "silent"), knows(0, "closed")}, true, slow},
		"a later one denies it":      {servers{knows(slow, "live")}, true, slow},
		"the name is gone":           {servers{}, false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			conn, err := dialFirst(ctx, hedge(ctx, c.servers.ask), "1", dial)
			if took := time.Since(began); (conn != nil) != c.connects || (err == nil) != c.connects || took != c.takes {
				t.Errorf("%s: it gave %v after %v", name, err, took)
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
