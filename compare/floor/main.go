// Command floor measures what some Linux machines allow a replicated store. It
// sends the packets and makes the syncs that any such store must, and nothing else.
//
// A client sends a command to any node. Each millisecond a node gathers the
// commands that have come into a round, sends its writes to two peers, and answers
// once its own log and one peer's are synced. Reads ride in the same round, as a
// confirmation of leadership would. No data is kept, and no answer means anything.
//
//	floor node --nodes a:7500,b:7500,c:7500 --id 0 --dir /var/tmp
//	floor load --nodes a:7500,b:7500,c:7500 --rate 25000,150000
package main

import (
	"fmt"
	"net"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larchkv/larch/internal/harness/bench"
)

const (
	// A command is when it fell due, whether it writes, and room for a key and an id. Its reply is how it begins.
	commandBytes, replyBytes = 64, 24
	writesAt                 = 8

	// The first byte on a connection says who made it.
	helloClient, helloLeader = 'c', 'l'
)

func main() {
	var verbs struct {
		Node nodeVerb `cmd:"" help:"Run one node, until it is killed."`
		Load loadVerb `cmd:"" help:"Offer commands to the nodes, and time them."`
	}
	parsed := kong.Parse(&verbs, kong.Description("Send the packets and make the syncs of a replicated store, with no store."),
		kong.Vars{"clients": fmt.Sprint(bench.LarchmontClients)})
	parsed.FatalIfErrorf(parsed.Run())
}

// dial waits for a node that has not yet started.
func dial(addr string, hello byte) (net.Conn, error) {
	const limit = time.Minute
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		conn, err := net.DialTimeout("tcp", addr, limit)
		if err == nil {
			_, err = conn.Write([]byte{hello})
			return conn, err
		}
		if time.Since(began) > limit {
			return nil, fmt.Errorf("waiting for a node: %w", err)
		}
	}
}
