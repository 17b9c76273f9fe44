package resp

import (
	"net"
	"time"

	"github.com/larchkv/larch/internal/nonblock"
)

// overlooked is a wait that is not worth a system call to measure. A date may be wrong by far more.
const overlooked = 10 * time.Millisecond

// intake knows for how long what it reads may have lain in the socket. A connection
// with a full pipeline is not read, and a repeat that waited behind it could otherwise
// be dated after its id had been forgotten.
type intake struct {
	net.Conn
	unread func() int // bytes in the socket

	arrived time.Time // what was last read came no earlier
	ahead   int       // bytes that came between arrived and mark, and are still unread
	mark    time.Time // all other bytes came later
}

func newIntake(c net.Conn) intake {
	return intake{Conn: c, unread: func() int { return nonblock.Unread(c) }, mark: time.Now()}
}

func (in *intake) waited() time.Duration { return time.Since(in.arrived) }

func (in *intake) Read(b []byte) (int, error) {
	start := time.Now()
	if in.ahead <= 0 && start.Sub(in.mark) > overlooked {
		in.arrived, in.mark, in.ahead = in.mark, start, in.unread()
	}
	n, err := in.Conn.Read(b)
	end := time.Now()
	if in.ahead <= 0 {
		in.mark = in.mark.Add(end.Sub(start)) // nothing waits while we do
		in.arrived = in.mark
	}
	if in.ahead -= n; n < len(b) {
		in.mark, in.ahead = end, 0
	}
	return n, err
}
