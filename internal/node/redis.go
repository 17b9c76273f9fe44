package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/larchkv/larch/internal/engine"
)

const (
	turnAwayTimeout = 100 * time.Millisecond
	acceptRetry     = 50 * time.Millisecond
)

// serveRedis turns clients away with advice until the node is a member, and then hands the port to the server.
func (n *node) serveRedis() {
	for {
		conn, err := n.listeners.resp.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptRetry)
		case n.door.Load() == nil:
			n.turnAway(conn)
		default:
			n.redis.Serve(&primed{Listener: n.listeners.resp, first: conn})
			return
		}
	}
}

func (n *node) turnAway(conn net.Conn) {
	defer conn.Close()
	if n.doorTLS != nil {
		conn = tls.Server(conn, n.doorTLS)
	}
	conn.SetDeadline(time.Now().Add(turnAwayTimeout))
	fmt.Fprintf(conn, "-TRYAGAIN %v\r\n", engine.ErrNotMember)
	io.Copy(io.Discard, conn) // closing with input unread would reset the connection, advice and all
}

// primed is a listener that has already accepted its first connection.
type primed struct {
	net.Listener
	first net.Conn
}

func (l *primed) Accept() (net.Conn, error) {
	if conn := l.first; conn != nil {
		l.first = nil
		return conn, nil
	}
	return l.Listener.Accept()
}
