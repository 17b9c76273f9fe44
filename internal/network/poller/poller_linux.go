package poller

import (
	"errors"
	"net"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/base/sched"
)

// Poller is an epoll set of sockets that Go's own poller does not know.
//
// To wait for the set, it is the one member of a second set, the gate, which Go does know.
// Once that member's event has been taken, the gate is silent until it is armed again, so packets wake nobody.
type Poller struct {
	rounds  Rounds
	sockets int
	gateFD  int
	gate    *os.File // nil if the sets could not be made

	mu     sync.Mutex
	conns  map[int32]*Conn // nil once closed
	lastID int32
	events [256]unix.EpollEvent
}

// New returns a Poller that looks at its sockets once in a round.
func New(rounds Rounds) *Poller {
	p := NewManual(rounds)
	if p.gate == nil {
		return p
	}
	gate, _ := p.gate.SyscallConn() // it fails only for a nil file
	go gate.Read(func(uintptr) bool {
		p.gateOpened()
		return false // until the gate is closed
	})
	return p
}

// NewManual returns a Poller that looks at its sockets only in Poll.
func NewManual(rounds Rounds) *Poller {
	p := &Poller{rounds: rounds, conns: map[int32]*Conn{}}
	var errs [2]error
	p.sockets, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.gateFD, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if errors.Join(errs[0], errs[1], unix.SetNonblock(p.gateFD, true), p.arm(unix.EPOLL_CTL_ADD)) != nil {
		unix.Close(p.sockets)
		unix.Close(p.gateFD)
		return p
	}
	p.gate = os.NewFile(uintptr(p.gateFD), "gate")
	return p
}

// gateOpened is called when some socket may have become ready.
func (p *Poller) gateOpened() {
	if p.rounds.Period() == 0 {
		p.rounds.Join((*prompt)(p))
		return
	}
	var fired [1]unix.EpollEvent
	if takeEvents(p.gateFD, fired[:]) > 0 {
		p.rounds.Next(p)
	}
}

// prompt is the task of looking at the sockets while there are no rounds. The gate then stays armed.
type prompt Poller

func (p *prompt) Run() { (*Poller)(p).Poll() }

// Poll wakes the sockets that are ready, and reports whether there were any.
func (p *Poller) Poll() (found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.look()
}

func (p *Poller) arm(op int) error {
	return unix.EpollCtl(p.gateFD, op, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
}

// Wake looks at the sockets, at a tick. If any is ready it will look again at the next, and needs no gate for that.
func (p *Poller) Wake() {
	p.mu.Lock()
	again := p.look() && p.rounds.Period() != 0
	if !again && p.conns != nil {
		p.arm(unix.EPOLL_CTL_MOD) // it cannot fail while both sets are open
	}
	p.mu.Unlock()
	if again {
		p.rounds.Next(p)
	}
}

// look wakes the sockets that are ready, and reports whether there were any. It needs the lock.
func (p *Poller) look() (found bool) {
	for n := len(p.events); n == len(p.events) && p.conns != nil; {
		n = takeEvents(p.sockets, p.events[:])
		for _, e := range p.events[:n] {
			if c := p.conns[e.Fd]; c != nil {
				c.notice(e.Events)
				found = true
			}
		}
	}
	return found
}

// takeEvents does not wait, and so need not tell Go's scheduler; see package rawconn.
func takeEvents(set int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(
		unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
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
		return c.watchAlone(w, p.rounds.Next)
	}
	file, fd, err := detach(c)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.lastID++; p.conns[p.lastID] != nil; { // ids come round again
		p.lastID++
	}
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
