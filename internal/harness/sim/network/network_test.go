package network

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/network/peer"
)

func TestWhatIsSentBeforeAPortListensStillNeedsItsHandshake(t *testing.T) {
	for addr, want := range map[string]bool{"": true, "elsewhere": false} {
		w := world.New(1, nil)
		defer w.Close()
		n, mux, heard := New(w, Conditions{Delay: time.Millisecond}), new(peer.Mux), false
		mux.Handle(peer.Heartbeat, func(keyspace.NodeID, []byte) error { heard = true; return nil })
		sender := n.Port(1, w.Spawn(0), new(peer.Mux))
		sender.Addr = addr
		sender.Send(2, peer.Heartbeat, []byte("hello"))
		n.Port(2, w.Spawn(0), mux).Listen()
		if w.Run(time.Second); heard != want {
			t.Errorf("from the address %q, it was heard: %v", addr, heard)
		}
	}
}
