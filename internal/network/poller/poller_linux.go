package poller

import (
	"errors"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/base/sched"
)

// Poller is an epoll set of sockets that Go's own poller does not know.
//
// To wait for the set, it is the one member of a second set, the gate, which Go does know.
// That member fires once, and stays silent until the sockets have been looked at.
type Poller struct {
	next    func(sched.Waker)
	sockets int
	gateFD  int
	gate    *os.File // nil if the sets could not be made

	mu     sync.Mutex
	conns  map[int32]*Conn // nil once closed
	lastID int32
	events [256]unix.EpollEvent
}

// New returns a Poller that, once a socket is ready, asks next to say when to look at them all.
func New(next func(sched.Waker)) *Poller {
	p := &Poller{next: next, conns: map[int32]*Conn{}}
	var errs [2]error
	p.sockets, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.gateFD, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if errors.Join(errs[0], errs[1], unix.SetNonblock(p.gateFD, true), p.arm(unix.EPOLL_CTL_ADD)) != nil {
		unix.Close(p.sockets)
		unix.Close(p.gateFD)
		return p
	}
	p.gate = os.NewFile(uintptr(p.gateFD), "gate")
	gate, _ := p.gate.SyscallConn() // it fails only for a nil file
	fired := make([]unix.EpollEvent, 1)
	go gate.Read(func(fd uintptr) bool {
		if n, _ := unix.EpollWait(int(fd), fired, 0); n > 0 {
			next(p)
		}
		return false // until the gate is closed
	})
	return p
}

func (p *Poller) arm(op int) error {
	return unix.EpollCtl(p.gateFD, op, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
}

// Wake looks at the sockets.
func (p *Poller) Wake() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return
	}
	for n := len(p.events); n == len(p.events); {
		n, _ = unix.EpollWait(p.sockets, p.events[:], 0)
		for _, e := range p.events[:max(n, 0)] {
			if c := p.conns[e.Fd]; c != nil {
				c.notice(e.Events)
			}
		}
	}
	p.arm(unix.EPOLL_CTL_MOD) // it cannot fail while both sets are open
}

func (c *Conn) notice(events uint32) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.ending.Store(true)
	}
	if events&^unix.EPOLLOUT != 0 {
		c.markReadable()
	}
	c.waker.Wake()
}

// Watch has w woken whenever c may have become ready, until c is closed. w must not block, nor call back.
func (p *Poller) Watch(c *Conn, w sched.Waker) error {
	if p.gate == nil {
		return c.watchAlone(w, p.next)
	}
	file, fd, err := detach(c)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastID++
	id := p.lastID
	c.raw, _ = file.SyscallConn()
	c.Gate.Watch(c.raw)
	c.waker, c.unwatch = w, func() {
		p.mu.Lock()
		delete(p.conns, id)
		p.mu.Unlock()
		file.Close()
	}
	if p.conns == nil {
		return net.ErrClosed
	}
	p.conns[id] = c
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	return unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events, Fd: id})
}

// detach moves a socket to a descriptor that Go's poller does not know. A wrapper that has NetConn stays open itself.
func detach(c *Conn) (file *os.File, fd int, _ error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return nil, 0, err
	}
	var dupErr error
	err = raw.Control(func(old uintptr) { fd, dupErr = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, dupErr); err != nil {
		return nil, 0, err
	}
	if wrapper, ok := c.Conn.(interface{ NetConn() net.Conn }); ok {
		wrapper.NetConn().Close()
	} else {
		c.Conn.Close()
	}
	// NewFile would hand a non-blocking descriptor to Go's poller. Neither call can fail on one that is open.
	unix.SetNonblock(fd, false)
	defer unix.SetNonblock(fd, true)
	return os.NewFile(uintptr(fd), "socket"), fd, nil
}

// Close stops the watching. It leaves the connections open.
func (p *Poller) Close() {
	p.mu.Lock()
	p.conns = nil
	p.mu.Unlock()
	if p.gate != nil {
		p.gate.Close()
		unix.Close(p.sockets)
	}
}
