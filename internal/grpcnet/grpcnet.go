// Package grpcnet carries peer messages on gRPC streams, so that they can be
// measured against package transport's frames. It batches in the same way, and
// has no TLS, no check of identities and no watch for silence.
package grpcnet

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/pace"
	"github.com/larchkv/larch/internal/peer"
	"github.com/larchkv/larch/internal/wire"
)

const (
	windowBytes    = 4 << 20
	hurryBytes     = 64 << 10
	maxQueuedBytes = 3 << 20
)

// Network is a peer.Network. Its fields are set before Start.
type Network struct {
	Node    keyspace.NodeID
	Address func(keyspace.NodeID) string
	Mux     *peer.Mux
	Beat    *pace.Beat

	started atomic.Bool
	links   sync.Map
}

// Start begins to deliver.
func (n *Network) Start() { n.started.Store(true) }

// Register adds the service to a server.
func (n *Network) Register(s *grpc.Server) {
	s.RegisterService(&grpc.ServiceDesc{ServiceName: "larch.Peer", HandlerType: (*any)(nil), Streams: []grpc.StreamDesc{
		{StreamName: "Carry", Handler: n.receive, ClientStreams: true},
	}}, n)
}

func (n *Network) receive(_ any, stream grpc.ServerStream) error {
	from, err := strconv.Atoi(metadata.ValueFromIncomingContext(stream.Context(), "from")[0])
	for err == nil {
		var frame wrapperspb.BytesValue
		err = stream.RecvMsg(&frame)
		for r := wire.Read(frame.Value); r.More() && n.started.Load(); {
			_ = n.Mux.Deliver(keyspace.NodeID(from), peer.Topic(r.Byte()), r.Bytes())
		}
	}
	return err
}

type link struct {
	alarm *pace.Alarm
	mu    sync.Mutex
	queue []byte
}

// Send implements peer.Network.
func (n *Network) Send(to keyspace.NodeID, topic peer.Topic, message []byte) bool {
	key := uint32(to)<<2 | uint32(topic.Lane())
	known, ok := n.links.Load(key)
	if !ok {
		if known, ok = n.links.LoadOrStore(key, &link{alarm: n.Beat.NewAlarm()}); !ok {
			go func(l *link) {
				for ; ; time.Sleep(50 * time.Millisecond) {
					n.pump(to, l)
				}
			}(known.(*link))
		}
	}
	l := known.(*link)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) > 0 && len(l.queue)+len(message) > maxQueuedBytes {
		return false
	}
	l.queue = wire.Bytes(append(l.queue, byte(topic)), message)
	if l.alarm.Queued(1); len(l.queue) >= hurryBytes {
		l.alarm.Ring()
	}
	return true
}

func (n *Network) pump(to keyspace.NodeID, l *link) {
	if !n.started.Load() {
		return
	}
	conn, err := grpc.NewClient("passthrough:///"+n.Address(to), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDisableRetry(), grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes))
	if err != nil {
		return
	}
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(context.Background(), "from", strconv.Itoa(int(n.Node)))
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, "/larch.Peer/Carry")
	for frame := new(wrapperspb.BytesValue); err == nil; {
		<-l.alarm.C
		l.mu.Lock()
		frame.Value, l.queue = l.queue, frame.Value[:0]
		l.alarm.Taken()
		l.mu.Unlock()
		if len(frame.Value) > 0 {
			err = stream.SendMsg(frame)
		}
	}
}
