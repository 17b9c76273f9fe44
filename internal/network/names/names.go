// Package names looks host names up so that one silent name server delays nothing by much.
//
// A resolver waits five seconds for a name server before it asks the next, which is longer than a node or a client
// waits for a connection. So a lookup that is slow is joined by others, which leave out the first servers. Nothing is
// remembered, so a name that has moved is followed at once.
package names

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// maxServers is how many name servers resolv.conf can give.
	maxServers = 3
	// hedgeDelay is how long a lookup may take before the next server is asked too.
	hedgeDelay = 150 * time.Millisecond
	// contradictionDelay is how long the first server has to contradict a later one, where no connection can tell.
	contradictionDelay = time.Second
	// nextHostDelay is how long a connection may take before a name's next host is tried too, as in net.Dialer.
	nextHostDelay = 300 * time.Millisecond
)

// LookupHost is like net.Resolver's.
func LookupHost(ctx context.Context, name string) ([]string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := bestOf(hedge(ctx, askerOf(name)))
	return found.hosts, found.err
}

// bestOf returns the system's own answer, or else one that it has not contradicted in time.
func bestOf(answers <-chan answer) (best answer) {
	var stands <-chan time.Time
	for {
		select {
		case a := <-answers:
			failure, _ := errors.AsType[*net.DNSError](a.err)
			switch {
			case a.isOwn:
				return a
			case stands == nil && (a.err == nil || failure != nil && failure.IsNotFound):
				best, stands = a, time.After(contradictionDelay)
			case a.err == nil && best.err != nil:
				best = a
			}
		case <-stands:
			return best
		}
	}
}

// Dial connects to a HOST:PORT by TCP.
func Dial(ctx context.Context, addr string) (net.Conn, error) {
	dial := new(net.Dialer).DialContext
	name, port, err := net.SplitHostPort(addr)
	if err != nil || name == "" || isAddress(name) {
		return dial(ctx, "tcp", addr)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return dialFirst(ctx, hedge(ctx, askerOf(name)), port, dial)
}

// dialFirst returns the first connection that any host of some answers accepts. It turns to the next host once an
// attempt has failed or has taken nextHostDelay. It fails only after the system's own answer, since a later server may
// be a public one that does not know the shop's names. The caller must end ctx afterwards.
func dialFirst(ctx context.Context, answers <-chan answer, port string, dial dialFunc) (_ net.Conn, failure error) {
	type attempt struct {
		conn net.Conn
		err  error
	}
	attempts, returned := make(chan attempt), make(chan struct{})
	defer close(returned)
	var untried []string
	for underWay := 0; answers != nil || underWay > 0 || len(untried) > 0; {
		var next <-chan time.Time
		if len(untried) > 0 {
			addr := net.JoinHostPort(untried[0], port)
			untried, underWay, next = untried[1:], underWay+1, time.After(nextHostDelay)
			go func() {
				conn, err := dial(ctx, "tcp", addr)
				select {
				case attempts <- attempt{conn, err}:
				case <-returned:
					if err == nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case a := <-answers:
			if !a.isOwn {
				untried = append(untried, a.hosts...)
				break
			}
			if answers, untried, failure = nil, a.hosts, nil; a.err != nil {
				failure = &net.OpError{Op: "dial", Net: "tcp", Err: a.err}
			}
		case a := <-attempts:
			if a.err == nil {
				return a.conn, nil
			}
			underWay, failure = underWay-1, cmp.Or(failure, a.err)
		case <-next:
		}
	}
	return nil, failure
}

func isAddress(name string) bool {
	_, err := netip.ParseAddr(name)
	return err == nil
}

// answer is the end of one lookup.
type answer struct {
	hosts []string
	err   error
	isOwn bool // it is the system's, which skips no server
}

// An asker looks one name up, without so many of the first servers.
type asker = func(ctx context.Context, skipped int) ([]string, error)

func askerOf(name string) asker {
	return func(ctx context.Context, skipped int) ([]string, error) {
		resolver := net.DefaultResolver
		if skipped > 0 {
			resolver = &net.Resolver{PreferGo: true, Dial: skipping(skipped, new(net.Dialer).DialContext)}
		}
		// Unlike LookupHost, this joins a lookup that is under way, which can so outlast the dial that began it.
		ips, err := resolver.LookupIPAddr(ctx, name)
		var hosts []string
		for _, ip := range ips {
			hosts = append(hosts, ip.String())
		}
		return hosts, err
	}
}

// hedge begins the system's own lookup, which always gives an answer. Until it has, each hedgeDelay begins one that
// skips a server more.
func hedge(ctx context.Context, ask asker) <-chan answer {
	answers := make(chan answer, maxServers)
	unanswered, stopHedging := context.WithCancel(ctx)
	go func() {
		hosts, err := ask(ctx, 0)
		stopHedging()
		answers <- answer{hosts, err, true}
	}()
	for skipped := 1; skipped < maxServers; skipped++ {
		go func() {
			select {
			case <-time.After(time.Duration(skipped) * hedgeDelay):
				hosts, err := ask(unanswered, skipped)
				answers <- answer{hosts, err, false}
			case <-unanswered.Done():
			}
		}()
	}
	return answers
}

type dialFunc = func(ctx context.Context, network, server string) (net.Conn, error)

var errSkipped = errors.New("this name server is being asked already")

// skipping returns a resolver's Dial that fails for the first so many servers that it is given. The resolver then goes
// straight on to the next.
func skipping(servers int, dial dialFunc) dialFunc {
	var mu sync.Mutex
	var skipped []string
	return func(ctx context.Context, network, server string) (net.Conn, error) {
		mu.Lock()
		if len(skipped) < servers && !slices.Contains(skipped, server) {
			skipped = append(skipped, server)
		}
		isSkipped := slices.Contains(skipped, server)
		mu.Unlock()
		if isSkipped {
			return nil, errSkipped
		}
		return dial(ctx, network, server)
	}
}
