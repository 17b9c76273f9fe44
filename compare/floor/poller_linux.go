package main

import (
	"errors"
	"io"
	"log"
	"net"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	roundPeriod = time.Millisecond
	// The log is overwritten in a circle, so that a sync never changes its metadata.
	logBytes = 64 << 20
)

// A poller serves all of a node's sockets from one thread. Between rounds it hears only
// peers and the disk: clients' commands gather in the kernel, and wake nobody.
type poller struct {
	node
	peers, clients int // epoll sets; the first also has tick and synced
	tick, synced   int // a timerfd and an eventfd
	links          map[int]*link
	fresh          chan *link // not yet in links
	toSync         chan []byte
	syncing        []func() // the afterSync of the one sync in progress, or nil
	events         [1024]unix.EpollEvent
	buffer         [256 << 10]byte
}

// Run is called by kong.
func (v *nodeVerb) Run() error {
	if len(v.Nodes) < 3 || v.ID < 0 || v.ID >= len(v.Nodes) {
		return errors.New("give three or more --nodes, and this one's place among them")
	}
	p := &poller{
		node:  node{inFlight: map[uint64]*round{}},
		peers: must(unix.EpollCreate1(0)), clients: must(unix.EpollCreate1(0)),
		tick: must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, 0)), synced: must(unix.Eventfd(0, 0)),
		links: map[int]*link{}, fresh: make(chan *link, 1024), toSync: make(chan []byte, 1),
	}
	go p.sync(createLog(v.Dir))
	listener := must(net.Listen("tcp", v.Nodes[v.ID]))
	for i := 1; i <= 2; i++ {
		f := newLink(must(dial(v.Nodes[(v.ID+i)%len(v.Nodes)], helloLeader)), follower)
		p.followers = append(p.followers, f)
		p.fresh <- f
	}
	go p.accept(listener)
	period := unix.NsecToTimespec(int64(roundPeriod))
	check(unix.TimerfdSettime(p.tick, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil))
	watch(p.peers, p.tick)
	watch(p.peers, p.synced)
	runtime.LockOSThread()
	for {
		p.turn()
	}
}

func (p *poller) turn() {
	for len(p.fresh) > 0 {
		l, set := <-p.fresh, p.peers
		if l.role == client {
			set = p.clients
		}
		p.links[l.fd] = l
		watch(set, l.fd)
	}
	const forEver, notAtAll = -1, 0
	ticked := p.read(p.peers, forEver)
	if ticked {
		p.read(p.clients, notAtAll)
		p.startRound()
	}
	if p.syncing == nil && p.afterSync != nil {
		p.toSync <- p.unsynced
		p.syncing, p.unsynced, p.afterSync = p.afterSync, nil, nil
	}
	p.write()
}

// read reads once from everything in a set that is ready.
func (p *poller) read(set, waitMillis int) (ticked bool) {
	ready, err := unix.EpollWait(set, p.events[:], waitMillis)
	if err == unix.EINTR {
		return false
	}
	check(err)
	for _, event := range p.events[:ready] {
		fd := int(event.Fd)
		size, errno := move(unix.SYS_READ, fd, p.buffer[:])
		switch {
		case errno == unix.EAGAIN:
		case fd == p.tick:
			ticked = true
		case fd == p.synced:
			for _, then := range p.syncing {
				then()
			}
			p.syncing = nil
		case size > 0:
			p.receive(p.links[fd], p.buffer[:size])
		default:
			p.links[fd].fd = -1 // so that its replies fail, and do not go to the number's next owner
			delete(p.links, fd)
			check(unix.Close(fd))
		}
	}
	return ticked
}

// write leaves what a socket will not take for the next turn.
func (p *poller) write() {
	unsent := p.unsent
	p.unsent = nil
	for _, l := range unsent {
		size, errno := move(unix.SYS_WRITE, l.fd, l.out)
		if errno != 0 && errno != unix.EAGAIN {
			size = len(l.out) // the other end has gone
		}
		rest := l.out[size:]
		l.out = l.out[:0]
		if len(rest) > 0 {
			p.send(l, rest)
		}
	}
}

// move reads or writes without telling Go's scheduler, since it never blocks.
func move(call uintptr, fd int, b []byte) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
	return max(0, int(size)), errno
}

func (p *poller) sync(f *os.File) {
	var at int64
	for b := range p.toSync {
		if at+int64(len(b)) > logBytes {
			at = 0
		}
		at += int64(must(f.WriteAt(b, at)))
		check(unix.Fdatasync(int(f.Fd())))
		must(unix.Write(p.synced, []byte{1, 0, 0, 0, 0, 0, 0, 0}))
	}
}

// createLog writes page by page, or the kernel may cache the file in larger pieces, and sync a whole one each time.
func createLog(dir string) *os.File {
	f := must(os.CreateTemp(dir, "floor-"))
	check(os.Remove(f.Name()))
	page := make([]byte, os.Getpagesize())
	for range logBytes / len(page) {
		must(f.Write(page))
	}
	check(f.Sync())
	return f
}

func (p *poller) accept(listener net.Listener) {
	for {
		conn := must(listener.Accept())
		var hello [1]byte
		_, err := io.ReadFull(conn, hello[:])
		switch {
		case err != nil:
			conn.Close()
		case hello[0] == helloLeader:
			p.fresh <- newLink(conn, leader)
		default:
			p.fresh <- newLink(conn, client)
		}
	}
}

// newLink takes a socket away from Go's own poller, which it would otherwise wake too.
func newLink(conn net.Conn, r role) *link {
	defer conn.Close()
	l := &link{role: r}
	check(must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) { l.fd = must(unix.Dup(int(fd))) }))
	return l
}

func watch(set, fd int) {
	check(unix.EpollCtl(set, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

// check stops the node at any local failure, since it has nothing to save.
func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
