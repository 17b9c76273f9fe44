package seeds

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/network/names"
)

const lookupTimeout = 5 * time.Second

// LookupHost resolves names. Only tests replace it.
var LookupHost = names.LookupHost

// Expand replaces each name that has several hosts with a seed for each, in random order: see Split. A name may stand for
// a whole cluster, and one host that is drawn from it says nothing of the others. It may be dead, a stranger, or the asker itself.
func Expand(ctx context.Context, addrs []string) []string {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	expanded := make([][]string, len(addrs))
	var all sync.WaitGroup
	for i, addr := range addrs {
		all.Go(func() { expanded[i] = hostsOf(ctx, addr) })
	}
	all.Wait()
	return slices.Concat(expanded...)
}

// hostsOf counts the addresses of one family, since each machine may have one of both, and listen on either.
func hostsOf(ctx context.Context, addr string) []string {
	name, _, err := net.SplitHostPort(addr)
	if err != nil || strings.Contains(addr, "@") {
		return []string{addr}
	}
	hosts, _ := LookupHost(ctx, name) // dialling will say what is wrong
	var v4, v6 []string
	for _, i := range rand.Perm(len(hosts)) {
		if seed := addr + "@" + hosts[i]; strings.Contains(hosts[i], ":") {
			v6 = append(v6, seed)
		} else {
			v4 = append(v4, seed)
		}
	}
	switch {
	case max(len(v4), len(v6)) < 2:
		return []string{addr}
	case len(v6) > len(v4):
		return v6
	}
	return v4
}

// Split returns a seed's address as it was given, which its certificate must name, and the one to dial.
func Split(seed string) (given, dialled string) {
	given, host, expanded := strings.Cut(seed, "@")
	if !expanded {
		return seed, seed
	}
	_, port, _ := net.SplitHostPort(given)
	return given, net.JoinHostPort(host, port)
}

// Dialler returns a function that connects to a seed, whatever address it is then given.
func Dialler(seed string) func(context.Context, string) (net.Conn, error) {
	_, addr := Split(seed)
	return func(ctx context.Context, _ string) (net.Conn, error) {
		return names.Dial(ctx, addr)
	}
}
