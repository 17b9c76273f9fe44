package cluster

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
)

// Port is the Redis port of one run of a node, as far as stamps go: its gates, its accept queue and its sockets.
type Port struct {
	// Full keeps the node from accepting connections.
	Full bool

	machine *Machine
	gates   ticks.Gates
	queued  []*Conn // they await accept
	open    []*Conn
}

// Conn is a connection to a Port, and a command.Submitter. Each call counts as one byte.
//
// A frozen gate gets a real connection drained and closed. This one is served for ever, to test its stamps alone.
type Conn struct {
	// Clogged keeps the node from reading the socket, and Withheld keeps what is sent from reaching it.
	Clogged, Withheld bool

	port     *Port
	gate     ticks.Gate
	sent     []*command.Call // nil stands for a byte that takes the node a pulse to read
	received int
	read     int
}

// OpenPort gives the machine's present process a Port.
func (m *Machine) OpenPort() *Port {
	p := &Port{machine: m}
	p.pulse()
	sched.Every(m.Process(), ticks.PulsePeriod, p.pulse)
	return p
}

// Dial makes a connection, whether or not the process is running.
func (p *Port) Dial() *Conn {
	conn := &Conn{port: p}
	p.queued = append(p.queued, conn)
	p.machine.Process().Post(0, p.serve)
	return conn
}

// Submit implements command.Submitter. A call waits for as long as it is not read.
func (c *Conn) Submit(calls []*command.Call) {
	c.sent = append(c.sent, calls...)
	c.deliver()
	c.port.machine.Process().Post(0, c.port.serve)
}

// Pad sends bytes that take the node that long to read.
func (c *Conn) Pad(d time.Duration) { c.Submit(make([]*command.Call, d/ticks.PulsePeriod)) }

// Frozen reports whether a real connection would be closed.
func (c *Conn) Frozen() bool { return c.gate.Frozen(c.port.machine.Process().Now()) }

func (c *Conn) deliver() {
	if !c.Withheld {
		c.received = len(c.sent)
	}
}

func (p *Port) pulse() {
	heard, now := p.machine.Member().Ticks.Reading(), p.machine.Process().Now()
	p.gates.Pulse(heard, now)
	for _, c := range p.open {
		c.deliver()
		c.gate.Pulse(heard, now, func(uint64) uint64 { return uint64(c.received) })
		if c.readable() && c.sent[c.read] == nil {
			c.readByte()
		}
	}
	p.serve()
}

func (p *Port) accept() {
	for _, c := range p.queued {
		c.gate = p.gates.Accept()
	}
	p.open, p.queued = append(p.open, p.queued...), nil
	p.gates.NoteQueueEmpty()
}

func (p *Port) serve() {
	if !p.Full {
		p.accept()
	}
	for _, c := range p.open {
		for c.readable() && c.sent[c.read] != nil {
			call := c.readByte()
			call.Stamp = c.gate.Stamp()
			p.machine.Router().Submit([]*command.Call{call})
		}
	}
}

func (c *Conn) readable() bool { return !c.Clogged && c.read < c.received }

func (c *Conn) readByte() *command.Call {
	c.gate.NoteRead(1)
	c.read++
	return c.sent[c.read-1]
}
