// Package redisconn opens a connection to a node's Redis port, and logs in, for the tools that send load.
package redisconn

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/tidwall/redcon"
)

// Dial connects to a Redis port. With a config it uses
// TLS, and only then presents the token, if there is one. ctx must have a deadline.
func Dial(ctx context.Context, addr string, config *tls.Config, token string) (net.Conn, error) {
	if config == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
	if err != nil || token == "" {
		return conn, err
	}
	deadline, _ := ctx.Deadline()
	conn.SetDeadline(deadline)
	if err := authenticate(conn, token); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, conn.SetDeadline(time.Time{})
}

func authenticate(conn net.Conn, token string) error {
	if _, err := conn.Write(redcon.AppendAny(nil, []string{"AUTH", token})); err != nil {
		return err
	}
	// Nothing else has been asked, so the buffer cannot swallow another reply.
	line, err := bufio.NewReader(conn).ReadString('\n')
	if err == nil && line[0] != '+' {
		err = fmt.Errorf("AUTH was answered %q", strings.TrimSpace(line))
	}
	return err
}
