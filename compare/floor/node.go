package main

import "encoding/binary"

type nodeVerb struct {
	Nodes []string `help:"The addresses of three or more nodes." required:"" placeholder:"HOST:PORT"`
	ID    int      `help:"This node's place among them, from 0." required:""`
	Dir   string   `help:"A folder on the disk to sync." required:"" type:"existingdir"`
}

// A role is what the other end of a connection is to this node.
type role int

const (
	client   role = iota
	leader        // it sends us its rounds: a header, and the writes
	follower      // it acknowledges ours, by their numbers
)

const (
	numberBytes = 8
	headerBytes = 2 * numberBytes // a round's number, and the length of its writes
)

// A link is one connection.
type link struct {
	role    role
	fd      int
	in, out []byte
}

type round struct {
	replies       []reply
	writes        []byte
	synced, acked bool
}

type reply struct {
	to    *link
	bytes [replyBytes]byte
}

// A node is the protocol. It has no socket, disk or clock: the poller moves its bytes.
type node struct {
	followers []*link
	next      round
	rounds    uint64            // the number of the last one to start
	inFlight  map[uint64]*round // started, and not yet answered

	unsent    []*link // those with output
	unsynced  []byte
	afterSync []func() // to be called once unsynced has been synced
}

// receive takes bytes that have come on a link.
func (n *node) receive(l *link, b []byte) {
	l.in = append(l.in, b...)
	b = l.in
	switch l.role {
	case client:
		for ; len(b) >= commandBytes; b = b[commandBytes:] {
			n.next.replies = append(n.next.replies, reply{l, [replyBytes]byte(b)})
			if b[writesAt] == 1 {
				n.next.writes = append(n.next.writes, b[:commandBytes]...)
			}
		}
	case leader:
		for len(b) >= headerBytes {
			number, end := [numberBytes]byte(b), headerBytes+int(binary.LittleEndian.Uint64(b[numberBytes:]))
			if len(b) < end {
				break
			}
			n.log(b[headerBytes:end], func() { n.send(l, number[:]) })
			b = b[end:]
		}
	case follower:
		for ; len(b) >= numberBytes; b = b[numberBytes:] {
			number := binary.LittleEndian.Uint64(b)
			if r := n.inFlight[number]; r != nil { // or the other follower was first
				r.acked = true
				n.answerIfSafe(number)
			}
		}
	}
	l.in = append(l.in[:0], b...)
}

// startRound replicates the commands that have gathered.
func (n *node) startRound() {
	if len(n.next.replies) == 0 {
		return
	}
	n.rounds++
	number, r := n.rounds, n.next
	n.inFlight[number], n.next = &r, round{}
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, number), uint64(len(r.writes)))
	for _, f := range n.followers {
		n.send(f, header)
		n.send(f, r.writes)
	}
	n.log(r.writes, func() {
		r.synced = true
		n.answerIfSafe(number)
	})
}

func (n *node) answerIfSafe(number uint64) {
	r := n.inFlight[number]
	if !r.synced || !r.acked {
		return
	}
	delete(n.inFlight, number)
	for i := range r.replies {
		n.send(r.replies[i].to, r.replies[i].bytes[:])
	}
}

func (n *node) send(l *link, b []byte) {
	if len(l.out) == 0 {
		n.unsent = append(n.unsent, l)
	}
	l.out = append(l.out, b...)
}

// log calls then once the writes are synced, which is at once if there are none.
func (n *node) log(writes []byte, then func()) {
	if len(writes) == 0 {
		then()
		return
	}
	n.unsynced, n.afterSync = append(n.unsynced, writes...), append(n.afterSync, then)
}
