package rawconn

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestItIsANetConn(t *testing.T) {
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), err error) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer l.Close()
		near, err = net.Dial("tcp", l.Addr().String())
		if err != nil {
			return nil, nil, nil, err
		}
		far, err = l.Accept()
		return Wrap(near), Wrap(far), func() { near.Close(); far.Close() }, err
	})
}
